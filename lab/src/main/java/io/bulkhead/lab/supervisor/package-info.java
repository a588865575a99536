/** The background process that owns a cluster between {@code lab up} and {@code lab down}. */
@NullMarked
package io.bulkhead.lab.supervisor;

import org.jspecify.annotations.NullMarked;
