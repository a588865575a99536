/**
 * Keeps the clocks of a lab's machines within a measured bound of the first machine's.
 *
 * <p>Each machine keeps the sample with the least error: half its round trip, plus drift for its age. That needs no
 * symmetric network. The lines of {@code paths.jsonl} get no tolerance, so an error above the time between dependent
 * changes can make a correct update look incomplete, or hide a fault that is as short. Keep the machines with switches
 * close to the first one.
 */
@NullMarked
package io.bulkhead.lab.clock;

import org.jspecify.annotations.NullMarked;
