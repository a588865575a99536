# Preemption

A preemptible flow must yield only if that places a more urgent flow, and no more flows may yield than are needed. The parent sees no interior
link, so it cannot compute either. The allocator's searches must cost nothing more while no flow is preemptible.

## Finding the paths to withdraw

These options were compared on paper; only the last was built.

| Option | Result |
| --- | --- |
| Withdraw the preemptible flows at the refusal's full elements, and let them search again | Interrupts every such flow of a large domain for one full link. |
| Count preemptible reservations as free in each search, as revocable holds are | Changes every ledger and search in three tiers, and lets a child displace committed flows on its own word. |
| Dry runs with subsets of credits, to find a minimal one | At least one round for each victim. A liar that rejects all subsets makes every flow look necessary, also those that avoid it. |
| Hold legs on credit, and ask which links the holds have overbooked | Chosen. It needs the negotiations, and one inspection. An overbooking's ID is hashed with its child's number, so a liar can only name paths that cross it. |

A *trial* negotiates under its own key. Its first search has no credits, and each failure adds the paths at the elements that were full, one priority at
a time. Its holds also keep other flows from the capacity while the victims drain. The urgent flow is then negotiated as any other, so `NoOverload`
needs no new argument, and a failover loses only the attempt.

Preemptible flows are never delegated. A domain would otherwise place a withdrawn local flow again at once, and the top group could not credit its legs.

## Whose trials go first

All trials shared one queue and one budget. In the simulator, a domain that failed 1,500 urgent flows of its own delayed the preemption of a flow that avoided it from 345 to 4,535 ms.
These options were compared on paper; only the last was built.

| Option | Result |
| --- | --- |
| An account for each source domain | A transit domain fails flows of every source, also of the bystander's. |
| An account for the element that was reported | A source passes on its neighbours' notices without their origin, so the parent often knows only the route. |
| A fair queue within one budget | A trial is charged mostly after its start, so a burst leaves a debt of seconds that everybody waits for. |
| Count each start against all domains of the flow's lost path, and give the flows that avoid the domain with the highest count a second budget | Chosen. A liar is on the path of each flow that it fails, so no count exceeds its own. |

The second budget applies only once the first is exhausted, and after a quarter of a deadline, so a small failure keeps the order of priority. Its trials are charged to the first as well, so the share of the controller's time stays a quarter.
With regions, a second set of counts and a third budget do the same for the domains in them. With one set for both, a lying region could name another domain for each flow, and use up
the budget of the flows that avoid it. Two liars can exhaust two budgets.

A futile trial's delay grew to 64 s, and no release of capacity ended it. The trial now keeps its failed search's cut, with the credits, as a refusal does, and is repeated when that lapses.

## At full size

`lab generate --feature-share 0.1` has 124,000 flows with their receivers, of which 2,000 are preemptible. About 1,300 are refused before any cut, against 1,050 without the features, since the generator
sizes links for its own shortest paths. About 750 of them have no path, and nearly all their trials are futile.

| Measurement | Finding | Change |
| --- | --- | --- |
| Simulator, each trial logged | A futile trial took five searches, one for each priority, and ran three times. At 37 trials a second, one pass took 20 s, and priority 4 had no turn within 23 s. | All priorities are credited at once, and only a success is repeated by priority. A complete search is repeated only when its cut or the topology changes. Disconnected flows go first. |
| Real processes on a starved host, 16 s around the cut | Trials took 39% of the parent's controller thread, three quarters of it to scan the preemptible flows. | One scan for a futile trial instead of five, charged at 1 µs a flow instead of 0.2. |

Before these changes, on 32 cores, one run of the fiber cut had a p50 of 372 ms and a p99 of 2,411 ms, with 606 false refusals 3 s after the cut, and 23 missed preemptions at the end.
In the simulator, the plan commits 42,213 of the 43,308 affected flows, of every feature, and refuses the rest. So the p99 depends on how soon those refused flows that do fit are retried.

## What failed

- Trials first had only a limit on their starts, and each new preemptible flow ended every delay. With 500 refused flows that preemption could not place, they took
  60 to 75% of the parent's controller thread (15,000 flows, `--feature-share 0.3`), mostly to scan candidates. At full size the thread was saturated before the cut. A new flow takes only free
  capacity, so it now ends no delay; trials are charged to a budget; and their inspections start no pass over all paths.
- The generator gave links no capacity for a stream's further receivers, so that run began with 1,743 refusals instead of about 175.
- After the handover, the urgent flow was refused without a round. It borrowed its own earlier refusal's correction, whose condition the trial's hold had
  kept true. It now negotiates without borrowed premises.
- A region sent every first-leg credit to the requesting flow's source domain, so another flow's first leg was never credited. Such credits now name their
  source, which also corrects what-if for a flow that replaces one with another source.
