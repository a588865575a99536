/**
 * Measures how the controllers' work grows with a network: one load and one cut of a whole workload, without the checkers
 * of {@code simulator.check}, whose cost is quadratic in the flow count.
 */
@NullMarked
package io.bulkhead.simulator.scale;

import org.jspecify.annotations.NullMarked;
