/**
 * A parent's search for paths over its children's virtual big switches, and their admission. It has no I/O, threads or
 * clocks.
 *
 * <p>A {@code Negotiation} repeats three steps. It finds a candidate, one path or a pair, with A* over directed
 * boundary links under the known lower bounds; for a pair it branches on which path avoids what they share. It divides
 * each path's latency slack among the domains, and asks each for legs. A domain holds its best legs, or sends a
 * correction. The flow is agreed when all legs are held within its rules, and refused when the corrections leave no
 * candidate. A surviving path keeps its place if it has a partner.
 *
 * <ul>
 *   <li>A pair with a latency bound on each path is NP-hard, so rounds and search nodes are bounded. Reaching a bound
 *       gives {@code search_limit}.
 *   <li>Blocks of flows are searched in parallel over copies of the capacity, and admitted in order, so the outcome is
 *       the same for any number of threads.
 *   <li>The cuts that domains report only steer the search. No refusal rests on one.
 *   <li>A correction, a cut or a port group can only raise the latency of legs in the domain that sent it, so it cannot
 *       hide a path that avoids that domain. A plausible lie takes measurement to detect, and costs each flow that
 *       tries the domain several rounds.
 *   <li>A bidirectional flow needs the bandwidth in both directions. A member of a diversity group avoids the other
 *       members' boundary links and SRLGs, and names their legs to each domain.
 * </ul>
 *
 * <p>{@code CompletenessTest} compares the search with an enumeration of all paths, and {@code FalseAnswerTest}
 * corrupts one domain's answers. {@code -Dbulkhead.routing.seeds=N} runs more seeds.
 */
package io.bulkhead.allocation;
