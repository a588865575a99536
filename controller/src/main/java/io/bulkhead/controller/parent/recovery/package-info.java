/**
 * What a group knows about state that it may have lost. The update engine acts on it, since only that changes paths.
 *
 * <p>Nothing is removed on a guess: what a switch has and the log lacks keeps forwarding until a logged command names
 * it. Commands carry the position of the group's log, and a child rejects a leader whose log does not cover the
 * position that it has logged. A region then recovers. The top group raises {@code parent_state_lost}, and recovers
 * only from a backup, since no child's word creates a request.
 *
 * <p>A recovery is logged, so a failover continues it. The group asks each child for its hops and paths, traces each
 * path from exit port to exit port, recognizes its flows by their matches, and lists the others as orphans. A route
 * from before the recovery is frozen, with its capacity reserved, until it fails, or until its source has read every
 * switch that can reach it and has no orphan on it. Each leader starts its labels at a pseudorandom value, since 20 bits hold no
 * incarnation number. A new route can still take a label that only unread switches have; its flows move when both show.
 * A frozen route's hops lose only the bandwidth of a confirmed path that has left, so no flow is reserved twice.
 * That is logged for the next leader, and no path joins such a route again.
 *
 * <p>A restored flow is withheld only on its source's durable record of a later delete. Its absence from a survey proves nothing.
 * Likewise, an entry without a flow is removed only on the top group's record that its source has confirmed the removal of those very paths.
 *
 * <p>Operators' drains and quarantines have revisions. Each group starts a session by sending the latest to its child,
 * which applies only newer ones, so an old release never clears later evidence. A top group that has lost state adopts
 * the later decisions that its children keep.
 */
package io.bulkhead.controller.parent.recovery;
