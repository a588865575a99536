/**
 * Plans the replacement paths for large risks before they fail, and activates them. It changes flows only through the
 * update engine.
 *
 * <p>A plan is a cache: its hops are installed and probed, but pass no traffic and reserve nothing. It follows each
 * change of a flow, and a flow that joins a full plan evicts less urgent entries. The largest risk is planned at once,
 * and the others at a rate that falls as the domains' answers slow down. One plan is activated at a time, by a
 * two-phase commit that {@code activation.pml} checks with Spin.
 *
 * <p>These rules contain a liar:
 *
 * <ul>
 *   <li>An entry is triggered only by a domain on the flow's own path, so false failures and false risks move only
 *       flows that cross it, and cost at most one budget of entries.
 *   <li>After a rejecting or late Ready, the entries that avoid that domain are still committed, and the wait counts
 *       toward its deadline.
 *   <li>Each activated transit route gets a probe that no dormant hop passes, which exposes a false Ready.
 *   <li>The activations that one domain can have caused may suspend the update engine only for a small share of the
 *       time, and a cut with another cause is activated directly afterwards.
 *   <li>Renegotiations, rebuilds, changes of the list of risks and pauses of the planning are rate-limited.
 * </ul>
 */
package io.bulkhead.controller.parent.contingency;
