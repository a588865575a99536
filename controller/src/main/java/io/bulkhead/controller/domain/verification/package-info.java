/**
 * Measures links, legs and switches, and reports the findings.
 *
 * <p>Loss and latency are estimates, so they shut no path: the parent moves a flow make-before-break if it has a better
 * one. Verdicts are logged, so they survive a failover. The parent learns only endpoints, leg IDs, flow keys and
 * counts.
 *
 * <ul>
 *   <li>Tokens are MPLS probes that cross an interior link. One that arrives at another port shows wrong cabling, and
 *       small ones that arrive without those of full size show a small MTU. A round without a token counts only once
 *       both switches have answered a later barrier, so a starved controller concludes nothing.
 *   <li>The next switch's tables return a loopback token, so it needs neither that switch's control processor nor its
 *       connection. A local token measures only those two.
 *   <li>A token had left when its sender answered a barrier behind it, and had not arrived when the leader sent the
 *       receiver a barrier whose reply precedes it. The time between is a lower bound on the link's latency, whatever
 *       the control channels do.
 *   <li>Loss is proved by comparing the packets that arrived in an interval with those sent in a shorter one, so
 *       counters may lag. A leg's loss counts as a share of all packets at its end, so a small share is proved late or
 *       never. A deficit that outgrows the counters' measured skew degrades the flows before that, and moves none.
 *       If the leg delivers to another access port without that loss, the verdict concerns only its paths to this one.
 *   <li>The bandwidth towards an access port counts half of each route but the widest, since a domain cannot tell a
 *       standby from an active path.
 * </ul>
 */
package io.bulkhead.controller.domain.verification;
