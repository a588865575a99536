# Headroom: the link pays for labels and framing

**Problem.** Flows could reserve all of a link, so each flow's meter had to leave room for its own labels, and passed 225/256 (87.9%) of `bandwidth_kbps`.
That still ignored Ethernet's 24 bytes for each frame: conforming frames below 232 bytes overloaded a full link, and so did unpadded frames on virtual links.
Strict priority on a link that may be 100% busy has no delay bound. Six pinned tests had this cause. [Earlier attempts](bugs/bug-conforming-flows-lose-packets.md) all kept that admission rule, and [failed](bugs/bug-unpadded-frames.md).

**Rule.** A flow's meter has exactly its bandwidth. A link has `reservable_mbps`, by default 60% of its line rate. The design and its arithmetic come from a model-made review.

| Traffic | Bytes on the line for each metered byte |
| --- | --- |
| 128-byte frames, two labels, Ethernet | 160/128 = 1.25, so a full link is 75% busy |
| 60-byte frames | 92/60 = 1.53 |
| A neighbour's flood of 60-byte frames through a hop's meter of 46/42 | 1.61 |
| Unpadded frames on a virtual link; onto Ethernet | 1.19; 2.0 |

So 60% covers all but the last case, which needs 50%. At 75% load, the bursts of 16 kbit/s flows drain in under 0.75 s, and the lowest class waits four times as long. These became the classes' delays.

**Result.** On Open vSwitch, a flow beside 42-byte frames on a full 1 Mbit/s link waited up to 7 ms, against more than 4 s before.

**Cost.** Hosts get 60% of a link, against 88%. The delay of priorities 3 to 5 rose from 1.5 to 3 s, and of 6 and 7 from 0.5 to 0.75 s. The earlier values held only if those classes reserved at most two thirds and one third of a link, which nothing enforced.
A hop's burst holds that delay: for 1 Mbit/s of priority 4 it grew from 2.5 to 4.5 Mbit, which a lying neighbour can send at once.

## Links that are above their new limit

An inspection evicts the newest paths of an overbooked link, and one follows each new session. Lowering the limits would thus have withdrawn flows.

| Option | Result |
| --- | --- |
| Evict only above the line rate | A released liar could keep 1.67 times the reservation on its links. |
| Store the reservation at the time of the change | Exact, but changes of flows race with the command that reads it. |
| **Store the former limit, and evict only above it** | Chosen. A link whose limit was never lowered behaves as before. One that was lowered tolerates its former limit for good, with an alarm. |

The same rule lets `network apply` lower a limit without a drain. An inventory without the field keeps admitting 100% until `bulkhead upgrade`, so the new binaries alone refuse no reroute.

## When the upgrade asks

Asking always would stop scripts on nearly empty networks. Asking only about links above the limit misses a ring at 45%, which loses its room for a reroute.
It asks if any link could not take the busiest link's reservation beside its own. That bounds every single link failure without a search, but not the cut of an SRLG.

## Adoption

A meter now shows its bandwidth exactly, so the tolerance of 3 kbit/s and the list of candidate bandwidths in an assignment are deleted.
A domain that loses its disks at the upgrade adopts the old, lower rates. It raises a path to its request's bandwidth once the parent says that the path was placed for that revision, which also corrects a throttled meter.
A path of an earlier revision keeps the lower rate until it is replaced.

On Open vSwitch, upgrades with steady traffic lost 0 of 38,600 packets in four runs: from 0.4.0, again with the domains' disks deleted, again so with a region, and from 0.2.0 with an external carrier.

## Limits

- A meter cannot tell an honest backlog from the same burst of a liar, and OpenFlow has no shaper.
- A switch fills the bucket of a modified or new meter, and no rate changes without one of those.

## Wrong guesses

- Giving every simulated link the default headroom broke the tests of backlogs, which fill a link with reserved traffic. Their fixture keeps links without headroom.
- The sum of a hop's flow rates looked redundant, since it now equals the reservation. It still tells a hop without flows from one with a flow of 1 kbit/s.
