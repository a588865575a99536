# Drains, reoptimization, what-if and traces

## Who moves a flow

A drain of an interior link must move flows without loss, and the parent must not learn the link. Only the chosen option
was built; the others were rejected on paper.

| Option | Verdict |
| --- | --- |
| The domain treats a drain as a failure | It loses packets: a failed route is removed everywhere at once. |
| The domain swaps the leg under a route | A leg's ID, latency and SRLGs are part of what the parent checked for the flow and its standby. |
| The domain moves its local flows, the parent the others | Two pacers and two lists of blocked flows, and a local flow that needs a detour has to change owners. |
| The domain reports the opaque IDs of its drained legs, and the parent moves every flow | Chosen. |

The parent could already negotiate paths for a local flow, as its fallback. So a move is an ordinary update of a flow
that is still compliant, with three hooks: the survivor, a veto on paths that are not shorter, and a refusal that is
recorded instead of published. A reroute pays a few null checks for it. The price is that local flows move only while
the parent is up.

The parent scans for flows on drained elements twice a second, through its routes by link, instead of marking flows when
the drain begins. That covers a new leader, and an update that was in flight, with no code for either.

A gateway does not search the domains for an interior ID: the operator names the domain. Asking all of them would show
one carrier's IDs to another, and let a liar claim the element. The hash that the parent keeps of each request for
idempotency is left out for these, since a short ID can be guessed from it.

## Results

`lab maintenance` on a workload of 1,500 flows, on 4 cores of a shared machine. The domain had 465 transit flows. Two runs:

| | First | Second |
| --- | ---: | ---: |
| Drain | 2.1 s | 2.6 s |
| Transit flows that could not move | 200 | 235 |
| Reoptimization of all flows | 2.7 s | 2.2 s |
| Packets lost by flows that had a path, of about 200,000 | 0 | 0 |

The rate of 2,000 moves a second is a choice, not a measured limit. `RandomOperationsTest` passed 1,500 seeds.

## Wrong guesses

- The first run reported 194 lost packets. All belonged to one flow that was refused at the load, for which the lab
  sends packets too. The verdict now counts only flows that had a path.
- Blocked flows first said "paths may exist through grid-03, which is unavailable for transit", which the operator who
  drained it knows. An evacuation now searches with the domain in `exclude_domains`, and the reasons showed the real
  limit: five boundary links around it were over 99% full. Which flows get them varies from run to run.
- The first what-if gave every flow all the free capacity. On the same domain it predicted 206 flows without compliant
  paths, and the drain left 371. Sharing out the boundary capacity in the planner's order predicts 408, against 347 in
  that run's drain; it missed 16 of those, and 77 that it named did move. A drain is only a proxy for a cut, since a
  blocked flow keeps its capacity.
- A `drain` action in scenarios would not work: the evidence has no event that permits an installed flow to move, so
  every move is a changed bystander. `lab maintenance` is a command of its own for that reason.

## What a trace does not do

A probe that records each switch would need a rule on every switch that sends an expiring probe to the controller. The
trace instead combines the existing probe, which proves delivery from the first boundary link on, with the legs that the
domains have installed. It would not show a switch that forwards differently from its rules and still delivers.
