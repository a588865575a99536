# The parent's bulk search

## Problem

The parent did not know what was full inside a domain, or which ports share a switch or an uplink, and learned it for each flow from corrections.
After the fiber cut of `wolders`, 22% of the flows needed a second round. Four classes each had a shortest-path search of their own.
A model-made prototype with cuts and uplink rows settled 93.7% in one round and 99.3% in three, in 1.0 s cold on one thread (3.8 s for a lost carrier).

## Decision: evolve the search

The prototype lacks bidirectional, grouped and pinned flows, contracts, regions and the checks of false answers. A second search beside the old one would have
doubled all of that. So `Negotiation` and its corrections stay, and `LinkSearch` replaces the forward, backward, region and distance searches.
Constraints are a linked list, and bounds are rows instead of matrices.

## Method

`LockstepBenchmark`: in each round the parent searches all flows in rank order, and then the domains answer. It has no revocation, and retries refusals once.
Counts are deterministic. Times are the parent's CPU time on one thread, with the encoding of its batches, on a shared machine with a load average near 60.
They vary by up to 40%. "Before" is the search of 0.4.0 in the same harness. Three runs of each ran side by side; the last change has one run.

| Case | Settled in 1 / 3 rounds, %: before | After | Parent, s: before | After | With the last change | Installed: before | After | Flat solver |
| --- | --- | --- | --- | --- | ---: | ---: | ---: | ---: |
| Load | 82.4 / 99.8 | 91.6 / 100.0 | 3.4 to 4.6 | 1.8 to 2.4 | 2.1 | 119,855 | 119,878 | 119,878 |
| Fiber cut | 77.5 / 99.0 | 88.8 / 99.7 | 1.35 to 1.39 | 0.73 to 1.00 | 0.96 | 118,356 | 118,374 | 118,156 |
| The same, first in the JVM | | | 1.64 to 1.95 | 1.09 to 1.23 | 1.09 | | | |
| Double | 72.8 / 96.8 | 82.4 / 97.5 | 2.4 to 2.9 | 1.9 to 2.1 | 1.6 | 116,491 | 117,112 | 115,360 |
| Carrier | 70.0 / 95.0 | 77.7 / 97.2 | 4.2 to 4.6 | 4.2 to 5.3 | 3.2 | 110,734 | 110,595 | 115,001 |
| 12 links | 58.1 / 93.1 | 73.3 / 96.6 | 6.2 to 7.3 | 3.5 to 4.6 | 3.1 | 116,652 | 116,786 | 117,019 |

Without revocation, 371, 1,592, 7,721 and 2,905 refused flows would fit without the new paths of lower ranks (before: 418, 2,263, 8,987 and 3,007). The search alone does not keep the order.

## Each change

Single runs, each against the state before it.

| Change | Effect | Kept |
| --- | --- | --- |
| Uplink rows and port groups, with the new search | Fiber cut in one round: 77.5 to 87.0%. Load: 82.4 to 91.4%. | yes |
| Cuts | Fiber cut: 87.0 to 88.3% in one round, 99.4 to 99.8% in three. 12 links: 67 to 78%, and 94.3 to 97.7%. The carrier's CPU time rose from 5.7 to 13.9 s. | yes |
| A search from the other end after 16 expansions | Carrier: 13.9 to 10.6 s | yes |
| 12 nodes instead of 100 for optional searches; a vectorized tree instead of one computed by domain; no cuts once they have failed | Together 10.6 to 5.7 s | yes |
| Ignoring the cuts after one lost admission (the last change) | Carrier: 6.0 to 4.1 s. It costs the 12 links 5 points in the first round. | yes |
| Shared shapes of transit requests, built once | Within the noise | yes, for less retained memory |
| Asking only the domain of a full cut, without other holds | 570 more flows installed, but only 75% settle in three rounds | no |
| Fewer running blocks while admissions fail | Halves the repeated searches, and saves 6 to 14% | no: less parallel |
| Testing dominance before a link is queued | 18% fewer expansions, and the same time | no |
| No extra round for detours | Load in one round: 98.5%. Fiber cut: 310 fewer flows installed. | no |

Class views, shared corrections and trees that know the full links were not built.

## Wrong guesses

- **Estimates that know the last legs would make the backward search unnecessary.** After a lost carrier, the full links are one domain further. Forward searches took 50 million
  expansions, and the better direction 12 million.
- **Cuts would gain the carrier what they gain the prototype.** The prototype defers a flow that its cuts block. Here such a flow asks at once, because a cut cannot show a flow's
  credit, or the holds of lower ranks, and so proves no refusal. Its failing searches, and its holds in other domains, remain.
- **The carrier's 4% below the flat solver come from the search.** They come from the rank. By priority alone, as in the prototype, the same search installs 115,528 flows, with half the refusals.
  Wide disconnected flows of low priority, and their new standbys, take the room of thousands of narrow standbys.

The networks of `CompletenessTest` are too small to start the backward search. It tested one link's capacity in the wrong direction, which only `ShortestPathTest` found.

## Roofline

An estimate for one flow: two paths of 6 expansions at 50 ns, five requests and answers at 0.3 µs, and two records, or about 3.5 µs. That is 140 ms on one thread for the fiber cut.
The measured 19 to 25 µs are 5 to 7 times that. The profile is flat: 30% path search, 17% requests, 17% answers, 15% admission and batches on the controller's thread.
A flow allocates 13 KB, and most time is cache misses on those objects. The state of a negotiation, its requests and its answers must become columns to reach 100 ms.
Each new view also costs 40 ms of distances, which grow with the square of the network.

After a lost carrier, 70% is path search, mostly searches that fail only after crossing half the network. The prototype's trees for each hub and class address that.
