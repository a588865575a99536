/** Keeps the clocks of a lab's machines within a measured bound of the first machine's. */
@NullMarked
package io.bulkhead.lab.clock;

import org.jspecify.annotations.NullMarked;
