/**
 * Plans the replacement paths for large risks before they fail, and activates them. It changes flows only through the
 * update engine.
 *
 * <p>A plan is the allocator's cached result for one risk, in an overlay of the ledgers. Its hops are installed and
 * probed, but pass no traffic and reserve nothing. An entry keeps revocable holds until the cut, so a flow that joins a
 * full plan displaces less urgent entries, and inside a domain the wider ones of its rank. A planned refusal is watched
 * like a real one; its retry holds nothing until it has found paths. The largest risk is planned at once, and the others
 * share a window of negotiations.
 *
 * <p>One plan is activated at a time, by a two-phase commit that {@code activation.pml} checks with Spin. The most urgent
 * flows without a result ask for holds with Activate, and those precede less urgent entries. An entry is left to the
 * update engine if more urgent flows without holds could fill one of its links, or if it needs the capacity of a survivor
 * that the plan moves; flows without a path are admitted first, so that those have one left. An entry that gives up a working path is probed before Go. The engine takes over the proofs of
 * the plan's refusals, whose conditions the domains then test on their real ledgers.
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
 *   <li>Of the entries that one domain's word leaves without a result, only a few contest the entries elsewhere.
 *   <li>An entry that keeps losing its holds waits twice as long each time, and changes of the list of risks are
 *       rate-limited.
 * </ul>
 */
package io.bulkhead.controller.parent.contingency;
