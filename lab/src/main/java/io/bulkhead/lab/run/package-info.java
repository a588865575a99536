/**
 * Plays a scenario against a cluster, and records what the client sends and sees.
 *
 * <p>Changes are sent open-loop. One goes in a batch with the flow's unacknowledged ones, under their idempotency key,
 * so a late attempt cannot undo a later change. A run also fails if a process exits that no event killed. The parent's
 * timeline in the report comes from its metrics, so it explains the measured reroute time, and does not replace it.
 */
@NullMarked
package io.bulkhead.lab.run;

import org.jspecify.annotations.NullMarked;
