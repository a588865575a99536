/**
 * Seeded runs of the real controllers and switches on virtual time. One seed does this:
 *
 * <ol>
 *   <li>Build 2 to 5 domains of 1 to 4 switches, with scarce capacity and SRLGs that span domains. Load 4 to 15 flows.
 *   <li>Run two rounds of 4 to 19 requests and faults, 0.5 to 400 ms apart. Each seed uses a random subset of the
 *       faults.
 *   <li>In a third of the seeds, run a round in which one or two domains or regions lie. They then recover, and may go
 *       through another round.
 *   <li>In a tenth, send traffic for 3 to 30 s with no request or fault. In a fifth, stall switches or overload the top
 *       group, by up to 3.8 s: no path may be shut, no packet lost, and no child penalized for the top group. In a
 *       twelfth, slow a link down and restart groups: a path that has shown its latency may not show {@code ok} again.
 *   <li>With the profile {@code MAINTENANCE}, run a round of faults and restore the top group from before it, or a round
 *       in which one group's inventory has longer links.
 *   <li>Compare each record's latencies with the tables, and delete every flow.
 * </ol>
 *
 * <p>After each of these, the faults end (some cuts stay), and the system has 30 s of virtual time to become quiescent.
 * One seed in 50 is a storm, with ten times the flows, requests and capacity.
 *
 * <p>The faults, by their target:
 *
 * <ul>
 *   <li>A group's leader, or all its replicas: kill, pause, isolation, or deposition that the leader notices late;
 *       repeated stalls; up to 2.5 s, and in a few seeds 25 s.
 *   <li>The disks of a domain or a region: all of them empty, or as they were at any earlier instant.
 *   <li>With {@code MAINTENANCE}: the restore of a domain or a region, and up to 700 ms of delay for all its messages.
 *   <li>The log: slow commits; at an election any suffix of the uncommitted appends is lost.
 *   <li>Connections: delays, stalls, resets that lose a suffix of what was sent, OpenFlow batches that stop half way.
 *   <li>Links: cuts and repairs of a link or an SRLG, which each end notices within 1 or 150 ms.
 *   <li>Frames between neighbouring controllers: loss, duplication, and delays of up to 500 ms.
 *   <li>Switches: reboots with empty tables; loss of the control connection while forwarding goes on.
 *   <li>A lying domain: changes any field of any message, withholds, replays, and accuses routes to its neighbours; or
 *       keeps to one of the lab's behaviors, just inside the parent's deadlines and rate limits.
 * </ul>
 *
 * <p>Each seed also draws its conditions. Each value leaves its default in three seeds of ten. None is a fault, so none
 * relaxes a check.
 *
 * <ul>
 *   <li>The longest delay of a control message: 1 ms, or up to 20 ms. For 1 in 100: 40 ms, or up to 300 ms.
 *   <li>The longest log commit: 5 ms, or up to 60 ms. The longest wait for a worker: 3 ms, or up to 50 ms.
 *   <li>An added round trip to the switches: 0, or up to 80 ms.
 *   <li>The age of the switches' counters: 0, or up to 2 s.
 *   <li>The parents' deadline: 1 s, or 0.5 to 2 s. Their drain time: 100 ms, or 30 to 400 ms.
 *   <li>Their other timeouts and delays: as deployed, or as {@code RandomConditions} draws them.
 *   <li>Their load thresholds: 512 to 4,096, or 1 to 8.
 * </ul>
 *
 * <p>A scripted test builds a {@code Simulation} on a network of its own, and can wrap each domain's parent connection
 * and data plane with a {@code DomainWrapper}. {@code Cluster.setLie} makes a domain or region tell one of the lab's
 * lies, with the same code (module {@code adversary}).
 */
package io.bulkhead.simulator;
