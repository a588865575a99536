/**
 * Runs one deterministic controller on every replica of a group, from the batches that the replicas agree on. Nothing
 * here has I/O, threads or a clock of its own.
 *
 * <p>A peer signs each message and sends it to every replica. Each replica executes the ordered inputs and steps its
 * controller ({@code Execution}), and holds the outputs until every write that the controller believes committed is on
 * three disks ({@code OutputGate}). The peer passes on the first two equal outputs with one number, so one liar can
 * neither invent a message nor suppress one. Nothing is sent twice: a session that has lost a message makes no
 * progress, and the peer replaces it.
 *
 * <p>The controller may depend only on these sources:
 *
 * <ul>
 *   <li>Time is the batch's time stamp, which a lying leader can skew within the followers' bound.
 *   <li>Random numbers derive from the generation's seed, which every replica knows.
 *   <li>The store has its tables in key order.
 *   <li>A commit callback runs when the leader announces the commit, or after a timeout. An early announcement only
 *       holds the outputs.
 *   <li>A worker task completes when the leader says so, or after a timeout. It must not read what the controller
 *       changes until then.
 *   <li>Parallel searches are admitted in a fixed order, and back-pressure is a window that the gateway acknowledges.
 * </ul>
 *
 * <p>So it must not iterate in the order of identity hashes, and must use {@code StrictMath} for {@code Math.exp}. A
 * replica that diverges is outvoted, and stops executing once its store differs.
 */
package io.bulkhead.replay;
