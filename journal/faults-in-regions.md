# Faults in regions, and late children

**Problem.** The top group charged a loss to a whole region, and the region then searched for the faulty domain again. Links, crossings, sets of
ambiguous domains and two rounds of accusations all stood in for a domain's name. And a deadline cancelled its update, whether or not the flow had another path.
Five tests were pinned for that. [`controller.region`](../controller/src/main/java/io/bulkhead/controller/region/package-info.java) and [the allocator](../controller/src/main/java/io/bulkhead/controller/parent/allocation/package-info.java) describe what was built.

**Method.** A throwaway sweep of small random networks in the simulator, each with one flow, one liar with one of seven behaviors, and a longer path around it.
It measures the time until the first packet arrives. The fixes were developed on these networks, so the figures are not from held-out cases.

| Build | Three tiers, 700 networks: over 2 s; over 4 s; not in 15 s | Four tiers, 500 networks |
| --- | --- | --- |
| Before (0066fef6) | 44; 8; 1 | 48; 22; 12 |
| Legs name their domains, and regions report where they saw a fault | 48; 20; 6 | not run |
| The top group also polls a route whose probes enter the destination's region | 40; 13; 1 | not run |
| The link before the observer is avoided only if possible | 25; 4; 0 | 27; 10; 5 |
| A region checks no loss between two of its visits | 7; 2; 0 | not run |
| Domains with the same losses are not both excluded, and a region is avoided alone only if it has cost the most | 7; 1; 0 | 17; 3; 2 |

Without regions, none of 700 takes over 2 s.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who avoids a region's last resorts? | The group that negotiates the flow, through `excluded_domains` | The region. It sees one pair of ports, so it had to admit a liar that another pair avoids. |
| A region that names another domain for each attempt | The next attempt first avoids the whole region. | A second deadline for the region |
| Where is the loss, if the region has seen none? | At its domain next to the observer | All domains of the leg: each would need an attempt of its own. |
| Who is accused, of several common domains? | Those next to the losses, and none is excluded | All of them, as before |
| An alternative to a late update | A negotiation that holds nothing, under a key of its own | A second installation. The source keeps one hold for each flow key, and two attempts would reserve twice in a storm. Not built. |

So two installations never race: an agreed alternative ends the first attempt, and is negotiated once more with holds.
Until an update has paths, that search cannot credit its holds, and one that fails for capacity proves nothing. The update then ends at its deadline, as before.

## Wrong guesses

- **A region's location can shorten the list of possible causes.** A liar's counters moved the location to its honest neighbour, which was then the only common domain, and was excluded. Locations now only steer single flows.
- **The link before the observer can be excluded, as between domains.** The top group often proves a loss before the region has located it, and the link may be on every path.
- **A region delays the proof of a loss.** The lying region of the test withheld its counters, and each cycle of a check waited 80 ms for them. Without that wait, its extra delay fell from 105–600 ms to at most 465 ms.
  The rest is the phase of the sweeps. A region's search for an alternative now starts after 750 ms, so it cannot answer at 950 ms and then drop packets.
- **Alternatives make the total limit over attempts unnecessary.** Without it, 13 of 60 flows that needed a flapping domain were refused after more than 2 s, instead of none.

When the lab's lying region was made to ignore exclusions, a seed showed that a path through one of `exclude_domains` outlasted the region's release. Inspections now return each leg's domains.

## A blackhole that the region cannot avoid

A pinned test blamed the penalties that a flow loses when it is handed up. Passing those up gained nothing: the region had tried five routes through the liar, by different ports, before it refused the flow.
It now escalates before it admits a suspect, names the suspects, and waits 0.25 s. The flow stays `installed`, since a loss may be partial or brief. That test fell from 4,490 to 610 ms.
A liar that also drops probes leaves no impaired path to escalate, and took up to 2.2 s in nine such networks.

## Four tiers

A new sweep of the same kind, with seven behaviors, had these results on its first 500 networks. Each row includes those above it.

| Change | Over 2 s; over 4 s; not in 15 s |
| --- | --- |
| None (0fdca3c7, with the fixes for late domains) | 18; 4; 3 |
| An outer region passes on the endpoints of its inner regions' domains. The top group had tried to avoid the flow's own source, and had excluded it. | 16; 3; 1 |
| A second loss of probes is charged to every suspect on the route. It went to the first, which was then excluded although the flow needed it. | not run |
| A region that refuses a flow passes up the domains that have cost it a deadline. Each tier had tried the liar again. | 2; 0; 0 |

On 1,000 networks that were not used for the fixes, 3 flows take over 2 s with four tiers, two of them 6 and 11 s, all beside a selective blackhole. With three tiers one takes 2.2 s.
We also built domain names for the routes that an outer region inherits, so that it could locate a loss between inner regions. The sweep passed without them, so they were dropped unmeasured.

A later sweep of 1,000 networks had only that behavior. In 8 of them the flow took over 2 s, and with the outer regions left out under 0.8 s. The time depends on the flow's start:
three more starts in each of the 8 took from 1.4 to 35 s, and one flow delivered nothing in 60 s. In the five slowest networks the flow has both ends in the liar's region, and must leave the outer region too.
Letting the outer region escalate a flow whose impairment it has only inherited (`Planner.tryEscalateFaults`) changed none of these times. The cause is not traced.

## The blackhole at full size

One run of `wolders` `blackhole` on a very busy host had ended with 75,605 `flow_missing`. Its evidence is gone. `check-run` reports that for each flow that the final listing lacks,
and the lab goes on after a listing that times out. Two further real runs of 0066fef6 had none. In one of them, the carrier's 11,534 routes were shut 1.4 s after the lie began,
only about 100 routes had been impaired before, and no honest domain became a last resort. Its 23 false refusals came from the shortage that follows, as after `carrier-cut`.

## Open

- A flow that needs a blackhole in its own region passes between the tiers, and shows `degraded`, not `refused`.
- With four tiers, a fault between two inner regions is charged to all their domains on the route.
- A route of 0.4.0, or an adopted one, names no domains. Its first loss is charged to the region.
- Regions report no cuts or uplink rows.
