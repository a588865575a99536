/**
 * The checks of the invariants that {@link io.bulkhead.simulator.check.Violation.Invariant} defines. They read the
 * switches' tables, real packets and the operator's view. Only the leak check also reads controllers' metrics.
 *
 * <p>A failure is current until 0.9 s after its repair, plus the longest time of one message, log commit and switch
 * round trip. A decision cannot be recalled from a stalled process or connection. So once a group could have decided,
 * only the time counts in which the way to the switch was free of faults. A path that has had a failure or a liar on
 * it, from 4 s of such time before its commit on, may be replaced make-before-break.
 */
package io.bulkhead.simulator.check;
