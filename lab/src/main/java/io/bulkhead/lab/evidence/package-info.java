/** The records that a run leaves, and their JSON Lines files. Times are microseconds from time 0. */
@NullMarked
package io.bulkhead.lab.evidence;

import org.jspecify.annotations.NullMarked;
