/**
 * Checks the evidence of a run against Bulkhead's promises, and measures the run. {@link
 * io.bulkhead.lab.judge.Violation} defines the findings, which have these tolerances:
 *
 * <ul>
 *   <li>Timestamps of different files may disagree by 50 ms. A packet's time in flight, the sum of its links'
 *       latencies, is added to that.
 *   <li>A request or cut in the last 2 s may be unfinished. Capacity, links and controllers that became available in
 *       the last 2 s do not make a refusal false.
 *   <li>A cut or compromise explains the removal of a path, and its losses, only if it ended at most 2 s before the
 *       removal.
 *   <li>Tables do not show revisions, so a put may apply from its send time until a later revision is seen installed.
 *   <li>A finding is undetermined, and does not fail the run, if at the end the parent is unavailable, or the flow's
 *       source or destination domain or its region is unavailable or compromised, if a compromised domain overloads its
 *       own link, or if the search for a diverse pair runs out of budget. A compromised parent replica exempts no flow.
 *   <li>A machine that is too small for its cluster misses the time bounds. With {@code --untimed}, the time bounds
 *       are undetermined. {@code demo}, {@code lab throughput} and {@code lab maintenance} are always untimed.
 * </ul>
 *
 * <p>The replies of a bidirectional flow are checked for compliance, capacity and tables, and count in its reroute
 * time; the lab sends no such packets. A refused flow's paths must fit in both directions if it is bidirectional, and
 * avoid the other members if it is in a group. A pinned flow is confined to the paths that its present request has had,
 * unless it has never had all that it needs.
 *
 * <p>The run is divided into intervals of 2 s, so a false refusal of 4 s is always examined; above 2,000 s the
 * intervals have gaps. A search in them that runs out of budget is no finding. {@code time_to_leave} has no bound,
 * since a flow with no other path may stay on a lossy one.
 *
 * <p>A path is compliant when its links and switches are up, their latencies are within the bound, it enters no
 * excluded domain, and its bandwidth fits beside all other active and standby paths. A flow within one switch has one
 * empty path, and is compliant whatever its diversity.
 *
 * <p>Each distribution in {@code measures.json} has a count, p50, p99 and maximum by nearest rank, and {@code "inf"}
 * for a duration that never ends:
 *
 * <ul>
 *   <li>{@code request_to_acknowledged} and {@code request_to_installed} time operators' changes. A refusal also ends
 *       the latter, which is also given before the first cut, and from each cut until its reroute p99.
 *   <li>{@code cuts[].reroute} lasts, for each flow with a path on a failed element, until it is compliant, deleted or
 *       rightly refused. A refusal is right if it lasts until the end and is not false; or lasts until a repair, a
 *       group's return or the flow's next request; or if no paths existed in the capacity that was free from 1 s to 2 s
 *       after the cut.
 *   <li>{@code cuts[].outage} lasts, for each flow whose active path failed and that was not rightly refused, until
 *       that path is complete and up. {@code outage_with_standby} has those whose standby survived.
 *   <li>{@code compromises[].transit} and {@code attracted} count the flows that crossed the domain at the start, or
 *       entered it later. {@code time_to_leave} lasts, for those that lost packets there, until the active path is
 *       outside.
 * </ul>
 */
@NullMarked
package io.bulkhead.lab.judge;

import org.jspecify.annotations.NullMarked;
