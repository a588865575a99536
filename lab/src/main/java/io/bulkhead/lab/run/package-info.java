/** Plays a scenario against a cluster, and records what the client sends and sees. */
@NullMarked
package io.bulkhead.lab.run;

import org.jspecify.annotations.NullMarked;
