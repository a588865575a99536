/**
 * Compiles a domain's forwarding state into OpenFlow 1.3 flow entries and meters.
 *
 * <p>The bottom label names the route, or in the last domain the endpoint or stream. The top one, a segment label,
 * names the rest of a leg, and is popped on its last link. No table has a miss entry, so what nothing admits is
 * dropped. Segment and endpoint labels are honoured only from an interior port or after a hop entry, so neither a host
 * nor a neighbour can choose a path.
 *
 * <ul>
 *   <li>Table 0 classifies by port. It removes the priority tags of IP and ARP, drops unknown VLAN tags and the packets of fenced switches, answers ARP for the
 *       gateway, and sends link tokens, neighbours' frames and fragments to the controller through meters. It has the
 *       ingress entries of plain flows, which have one TCP or UDP port between untagged hosts, and the classifiers of
 *       the others. Between the entries for destination ports and those for TCP replies, it drops connection requests.
 *   <li>Table 1 has the hops, by boundary port and route label, the ingress entries of classified flows, and the
 *       entries that pass only a plan's probes.
 *   <li>Table 2 swaps and pops segment labels, delivers endpoint and stream labels, returns loopback tokens, and sends
 *       probes to the controller.
 *   <li>Table 3 has the exits: ports, a LAN's devices, the probes' meters and the exit counter of each route that
 *       starts here.
 * </ul>
 *
 * <p>A flow's active entry has priority 201 and its standby 200, and its cookie is the path's version. Replacing the
 * active entry moves the flow in one step. All copies of a packet are one list of actions in that entry, so one message
 * changes them; {@code tunnel_id} marks each with its receiver and version, for a leader with empty disks. The ingress
 * entry and each hop overwrite the destination MAC address with that of the queue, so the sender cannot choose one.
 * An IP packet that leaves by an access port has its queue in the source address instead.
 *
 * <p>A hop's meter has its flows' rates plus the route label, and a burst that passes their backlog during the delay of
 * their class ({@code QueueModel}). When a flow leaves, the rate falls at once, but the burst stays for the drain time.
 * Routes are counted by their meters, less the drops, so that excess traffic is not taken for loss.
 */
package io.bulkhead.openflow.pipeline;
