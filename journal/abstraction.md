# The abstraction, and path search over it

## Problem

The parent sees each domain as a matrix of least latencies. That is exact for one path without capacity. It cannot show
that two legs share a link, that a link is full, or which shared SRLGs a leg uses. The search must still refuse no flow
that has compliant paths, in few rounds, and choose paths close to those of a flat solver: the capacities of the
reference workloads leave 15% above the flat solver's load.

## Method

All figures come from a throwaway harness around the tests' `SimulatedNetwork`: one thread, one flow at a time, no
messages. It loads `wolders` (120,000 flows), cuts `long-haul-1`, releases the broken paths and reroutes. Each refusal was
checked with a separate flat search that branches on shared risks, for up to 3,000 shortest-path computations. Counts are
deterministic. Times are thread CPU time of the second of two runs in one JVM, on a 32-core machine with a load average of
100 to 300, so only comparisons of simultaneous runs mean much.

## Corrections are the leaves of the domain's own search

Considered and not built:

- **Forbid the rejected leg.** With 15 ports, a source behind a bridge takes about 100 rounds to refuse.
- **The Pareto front of the requested legs.** Exact, but silent about other ports, so it has the same weakness.
- **Advertise legs with their mutual disjointness.** It grows with the square of the legs and depends on capacity.

When two legs share a risk, one of the two paths avoids it in every solution, whichever ports they use. So the leaves of
the domain's conflict tree cover all solutions, and a row of latencies for each leaf is both the Pareto front of the
requested legs and a lower bound for all others. The first version had no false refusal on any workload, and 83% of its
refusals after the cut took two rounds or fewer: one to learn that the survivor has no partner, one that no pair exists.
Suurballe's algorithm was planned and turned out to be unnecessary: branching resolves traps, and a local flow takes
about 10 µs.

## The first pair that fits is not good enough

The first version accepted any legs within the latency bound. It was complete and still missed the goal of 99.5% of the
flat solver's 119,878 flows before the cut and 118,156 after it (117,565).

My first guess was that the searches were too greedy. It was wrong: making them optimal changed almost nothing. The full
links were ring links in source and destination domains. The parent chose the two nearest ports, and the domain then had
to send the second path the long way around a ring, where other ports would have been shorter.

| Variant | Before the cut | After the cut | Flows with 2 or more rounds, load / cut |
| --- | ---: | ---: | ---: |
| Any legs within the bound | 119,492 | 117,110 | 6,633 / 9,814 |
| Least total latency for local pairs | 119,495 | 117,102 | |
| The same for a request's legs | 119,499 | 117,142 | |
| The same at the parent | 119,515 | 117,145 | |
| All three | 119,501 | 117,186 | |
| No detour accepted for 6 rounds | 119,867 | 118,038 | 40,531 / 22,874 |
| One more round above 10%, new pairs only | 119,746 | 117,648 | 13,858 / 9,401 |
| Above 5%, new pairs only | 119,808 | 117,799 | 19,908 / 9,894 |
| Above 2%, new pairs only | 119,812 | 117,847 | 25,680 / 10,438 |
| Two more rounds above 5%, new pairs only | 119,843 | 117,804 | 19,816 / 9,839 |
| **One more round above 5%, partners of survivors too** | 119,811 | 117,931 | 19,919 / 13,838 |

The last is a rule about latency, not about this workload's capacities. Applying it to transit domains too gained nothing
before the cut. The savings below cost another 48 flows after it.

In the real cluster a round in the storm turned out to be expensive, so partners now have a wider tolerance:

| Tolerance for partners | After the cut | Flows with 2 or more rounds | Requests |
| --- | ---: | ---: | ---: |
| 5% | 117,883 | 13,591 | 245,826 |
| 10% | 117,815 | 12,194 | 241,945 |
| **20%** | 117,786 | 10,799 | 236,881 |

## CPU time

| Change | Effect |
| --- | --- |
| Follow chains of two-link switches without the queue | A correction during the load: 157 to 92 µs |
| Limit the optional search for a shorter pair by total latency and node count (measured at 50; now 100) | Parent during the load: 108 to 61 µs a flow |
| No full matrix with a domain's second correction | Busiest domain in the cut: 243 to 123 ms; 42 more flows above two rounds |
| Stop tightening a correction after 3 branches, not 6 (now 4) | A correction during the load: 72 to 61 µs |
| Add the last leg's correction to the A* estimate | Parent, to refuse a flow again: 177 to 96 µs, in separate runs |
| Cache the A* estimate by view and access row; own binary heap; no streams in corrections (C1 only, measured together) | Parent: 110 to 87 µs in the load, 64 to 52 µs in the cut. A correction in the load: 104 to 89 µs |

The full matrix was meant to make each domain reject only once. A row and a column are nearly always enough, so it is now
sent only after three failures, to keep an honest domain with many ports from being dropped.

Computing the A* estimate for every round looked free, because C2 vectorizes the loop. In the cluster's profile it was
over a third of the parent's search time during the storm, which suggests that the loop was not running as C2 code. Reusing
the estimates of an older view was considered and left out: the Dijkstra searches behind them were 5% of that profile.

## Result

| | `wolders` | `small` | `regions` (as two tiers) |
| --- | ---: | ---: | ---: |
| Installed before the cut (flat solver) | 119,808 (119,878) | 1,499 (1,499) | 4,996 (4,996) |
| Installed after the cut (flat solver) | 117,786 (118,156) | 1,486 (1,482) | 4,968 (4,966) |
| False refusals | 0 | 0 | 0 |

Of the 42,879 flows that the cut of `wolders` affects, 8.2% need no round, 66.7% one, 21.0% two, 3.1% three, and 99.98% at
most eight; the worst needs 15. With C2, and before the last row of the table above, the parent spent 37 µs on a flow, a
domain 6.7 µs on a request, and the busiest domain 129 ms. A cut of about 139 random links, which left 11,000 flows
without a pair, also gave no false refusal.

The latency of every link in these workloads is at least 1.7 times that of light in a vacuum, so the physical check has
a wide margin.

## What is left

- The goals of 20 µs at the parent and 5 µs for a request are not shown to be met. A request that needs no correction takes 3 to 9 µs;
  the 12% that do take 29 µs, mostly one Dijkstra search for each row.
- Second rounds could be avoided if an advertisement had a row for each uplink of an access switch. That reveals more of
  the interior, and was not tried.
- `capacityLimited` is set if any search skipped a full link, so it is true for about 90% of the retried refusals, though
  more capacity would not help all of them.

## Compared with JGraphT

`./mvnw -Pjmh -pl routing -am -DskipTests verify` times the search inside one domain and JGraphT 1.5.3 on the same 1,000 flows, in
a ring with chords. It first checks that both find the same least latency. Times are microseconds per flow, on one core of a
shared AMD EPYC machine, where they vary by up to a factor of 2.

| Search | Switches | Bulkhead | JGraphT |
| --- | ---: | ---: | ---: |
| One path; JGraphT's bidirectional Dijkstra | 150 | 1.0 | 9.9 |
| | 1,500 | 3.2 | 60 |
| A link-disjoint pair; JGraphT's Suurballe | 150 | 4.2 | 330 |
| | 1,500 | 13 | 8,400 |

Bulkhead also checks capacity, but starts with cached distances to each destination, and its pair need not have the least total latency.
