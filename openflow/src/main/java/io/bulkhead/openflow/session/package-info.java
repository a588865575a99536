/**
 * Keeps switches in their desired state. Has no sockets, threads or clock, so that a simulator can run it.
 *
 * <p>Each switch connects to all three replicas. On each connection the leader reads the switch's
 * {@code generation_id}, confirms with a quorum that it still leads, because a restarted switch forgets the generation,
 * and takes the master role. It then reads the tables, and sends only the difference. A failed read is retried, and
 * never taken for an empty table. Changes go out as meters, entries, entry deletions and meter deletions, with barriers
 * between. A switch that does not answer, or omits a reply, is unavailable until it has been read again, and keeps its
 * rules.
 *
 * <ul>
 *   <li>The periodic audit compares entries by effect, and tolerates rounded meters.
 *   <li>A rejected rule is traced by its transaction ID, and lowers the assumed size of the table. A nearly full switch
 *       gets test rules, which notice new room.
 *   <li>Open vSwitch restarts a meter's counters and refills its bucket at each change. So the leader reads the
 *       counters around the change, and throttles a sender that has exploited the refills. A flood gains up to three
 *       bursts before that.
 *   <li>When a second connection has a connected switch's datapath ID, the ports are read over both. The later one wins
 *       only if the earlier is dead or has no live port.
 * </ul>
 */
package io.bulkhead.openflow.session;
