# Open problems

What falls short today. The [known issues](../docs/known-issues.md) list the bugs among these, with the test of each that has one. Figures from the lab are those of
release 0.3.0, unless they name another. All reviews named here are model-made.

## Speed

- [Where the time goes](where-the-time-goes.md#version-060-on-one-machine) has each large cut's time in 0.6.0, and what stands in its way.
- Two switches that [hang together](bugs/bug-hung-switch-delays-reroute.md) delay a reroute by 3 to 4 s.
- A flow that ends in a [paused domain](bugs/bug-paused-endpoint-domain.md) is refused only after 3 s, and [small networks](bugs/bug-slow-reroutes-on-small.md) miss 2 s after some faults.
- Plans do not cover regions, or grouped and pinned flows. A domain's plans do not fire with the parent down. A new
  parent generation builds them again.
- Flows are objects, and only plans use flat arrays. Bundles and warm followers are not built.
- The initial load became slower during the rewrite (55 s against 45 s on one 8-core machine). In the lab, the parents' compilers take
  over a third of its CPU time.
- `Prefetcher` was deleted without measuring the effect. The cost of table audits, link tokens, queues and the logged
  `generation_id` is not measured separately.
- In [normal hours](steady-state.md) the controllers use 10 cores, and 15 while plans are built, against a target of 2. Request to installed
  then has a p99 of 210 ms, and up to 1 s, against 50 ms. A run takes 64 GiB, against 48.
- With all plans, a parent's old generation holds 1.8 GB, and 2.9 GB after a cut, so its 4 GiB no longer hold the whole young generation.

## Wrong answers

- A switch that falls silent while idle is noticed only when it is written to. The first flow to it shows `no_path`, and then `domain_unavailable`.
- A flow can show `deleted` because [a lying region says so](bugs/bug-early-deleted.md).
- A flow stays `ok` although a switch with correct tables [drops its packets](bugs/bug-late-interior-findings.md), or although it is [above its latency bound](bugs/bug-latency-above-bound.md),
  if the excess is below about 10 ms, also a constant one, or if the control connections are slow.
- A flap removes the route of [an absent source](bugs/bug-failed-route-of-absent-source.md). The notices to such a source end with the parent's leader.
- A [repaired path can be shut](bugs/bug-repaired-path-shut.md) for up to 0.9 s after its repair.
- A false refusal is possible [beside an overloaded region](bugs/bug-refusals-of-slow-or-orphaned-region.md), and for the capacity of failed transit routes while the top group is down.
- A flow that moves counts twice on a port with [stale paths](bugs/bug-stale-path-closes-port.md).
- A large plan [precedes an urgent flow](bugs/bug-plan-overtakes-urgent-flow.md) for which it has no path.
- A plan of any size precedes an urgent flow [whose planned detour fails too](bugs/bug-plan-overtakes-flow-with-failed-detour.md).
- A plan [keeps an impaired link](bugs/bug-plan-uses-impaired-link.md) that was its last resort, after a clean detour returns.
- A plan trusts [a refusal that a repair has outdated](bugs/bug-outdated-planned-refusal.md).
- Over 512 flows that are negotiated together [lose their order of priority](bugs/bug-withheld-plan-loses-priority-order.md).
- A repair that searches again, or awaits a domain's failover, [loses capacity to lower priorities](bugs/bug-contention-reverses-priority.md).
- A region's repairs do not wait for [more urgent ones](bugs/bug-repair-order.md) of the top group on the links inside a domain.
- A flow that joins a full plan [evicts no wider one](bugs/bug-repair-order.md) of its priority.
- Flows that fit are refused for seconds [after a cut with regions](bugs/bug-false-refusals-after-cut-with-regions.md) on an overloaded machine, and if their best path needs a new route into [a full region](bugs/bug-region-heap-entering-routes.md).
- After a restore, a pinned or new [member of a diversity group](bugs/bug-restored-member-not-repaired.md) waits for another's absent source, and a failover forgets that a repair was provisional.
- A lossy or slow flow can show `ok` [after a restart of the parent](bugs/bug-restart-forgets-impaired-route.md), and on a silent cut [without BFD](bugs/bug-late-interior-findings.md).
- A batch of over 8,192 rate changes [hides meter drops](bugs/bug-rate-change-hides-meter-drops.md), and a flood of fragments [those of another port](bugs/bug-fragments-lost-while-ok.md).
- A history [lacks the cause](bugs/bug-history-omits-childs-cause.md) of a drain in a region without a session.
- Records of 0.3.0 lack [a first leg's latency](bugs/bug-latency-above-bound.md), and can let [two pinned members share a link](bugs/bug-group-members-share-link.md).
- With three tiers and disk losses made frequent, 1 of 10,000 seeds failed. A region with old disks reported an obsolete refusal before it noticed
  its loss, and the top group then replaced a healthy path. See [Lost state](lost-state.md).
- Five seeds with lost disks ended with an overbooked link or an excess reservation, and no longer replay. [One cause](bugs/bug-overbooked-link-after-recovery.md) of that symptom is fixed. In another seed, a flow that delivered nothing
  stayed for 30 s on a region's child with `session_flap`.
- If every group returns with old disks while the later flows' [switches are disconnected](bugs/bug-old-disks-behind-disconnected-switches.md), a failover of the top group loses the flows of regions. With empty disks, so can a new flow at the same port.
- A switch that is disconnected during a restore can have [its route failed](bugs/bug-restore-fails-route-of-late-switch.md) by a new flow, or [block its domain](bugs/bug-restore-then-power-loss.md) after a power loss.

## Lost packets

- A [second return to the same old disks](bugs/bug-second-rollback-removes-later-hop.md) can cut a later flow. A deleted flow's hop [can stay](bugs/bug-absent-switch-keeps-deleted-hops.md) beside a switch that has never connected.
- After an upgrade, Open vSwitch keeps its [small input buffers](bugs/bug-upgrade-steps-omit-interruptions.md) until it restarts.
- A host gets 225/256 of `bandwidth_kbps`, and a flow that queues for longer than the delay of its class loses packets at a meter. See [why](bugs/bug-meter-limits.md).
- [Fragmented datagrams](bugs/bug-fragments-lost-while-ok.md) are dropped, and [unpadded frames](bugs/bug-unpadded-frames.md) can overload a link.
- Meters round up, and no ledger reserves the excess: 1 kbit/s for each flow, and 2 kbit/s for each route.
- A new parent generation [allows a draining path only 4 s](bugs/bug-move-drops-queued-packets.md), whatever its latency. Seen once: a restart shortened the drain of an 18 s first leg to 15 s.
- After a failover, a region [does not count its domains' legs](bugs/bug-long-route-refused.md) in the latency of earlier routes. With 3 s in them, it fails a working route once.
- A table audit takes over 30 s [during reroutes](bugs/bug-foreign-entries.md), or with over 60,000 entries and meters in a domain.
- Flows do not leave a [disconnected switch](bugs/bug-disconnected-switch-shows-ok.md) that has lost only some entries, or a cut link in an [unreachable destination](bugs/bug-unreachable-destination-shows-ok.md).
- A [backlog](bugs/bug-backlog-taken-for-loss.md) of over 750 ms fails a new route's probe. One beyond its class's delay, or in a domain without controllers, shows as loss,
  and one at a saturated link can make an honest domain `suspect`.

## Containment

- A contract's bandwidth ceiling applies to each leg, not to their sum. See [Known weaknesses](known-weaknesses.md).
- The relay of a region's child is tested with real replicas and a scripted child, but not under load. The simulator only models it.
- A liar can [interrupt another domain's route](bugs/bug-invented-hop-removes-route.md) that its region has really lost. This and smaller ones are under "Known weaknesses" in `docs/security.md`.
- A working path that its lying source has [denied](denied-paths.md) is removed before its replacement if that takes over 500 ms. On a slow machine that can be over 2 s after the
  release, which is a violation. One of 11 runs of `region-forge`, on a much slower machine, removed 41 paths late and ended with 633 false refusals. It is untraced.
- A liar's [false shared SRLGs](bugs/bug-false-shared-srlg.md) can get other members of a diversity group refused, if a contract on its path has them.
- A plan that [replaces both paths](bugs/bug-plan-moves-survivor.md) can interrupt a flow that had one left. It also [refuses some flows that fit](bugs/bug-plan-charges-moved-survivor-twice.md) for about 2 s.
- A liar's interior risks [take the budget of other plans](bugs/bug-false-risks-take-budget.md).
- A flow may not [get around a liar](bugs/bug-region-keeps-liar.md) that has several ports of a region which the flow needs. In a sweep of small three-tier networks, 5 of 4,433 flows were still down after 15 s.
- One domain's hidden latency [makes its whole region suspect](bugs/bug-hidden-latency-blames-region.md), which diverts plans, and flows that share a port with a slow route.
- An absent domain [delays the Hello of its region's new leader](bugs/bug-absent-domain-delays-new-leader.md). [Four flapping domains](bugs/bug-several-flapping-domains.md) delay a reroute beyond 2 s.
- A new leader's less urgent updates [wait about 1 s](bugs/bug-warm-up-overtakes-urgent-flow.md) for a flow that needs an absent child, and all wait if over a quarter of the children are absent.
- A liar can [have 1,024 entries of a plan withheld](bugs/bug-plan-overtakes-urgent-flow.md), and at its first contact [make its region wait for a restore](bugs/bug-unnoticed-parent-loss.md).
- A neighbour's burst [delays its class](bugs/bug-meter-limits.md), and [changes of its rate](bugs/bug-rate-changes-refill-meters.md) give it about three bursts.
- After a release, a region that has ignored `domain` diversity is [not found](bugs/bug-wrong-legs-after-release.md).
- `bulkhead upgrade` is untested in an external carrier's directory. The cost of a tip's third signature, of secret probes and of the faster latency audit is not measured at full size.

## Operations

- Loss inside a domain is found slowly: about 1 minute at 10%, and 10 minutes at 1%.
- The API has no conditional release, so the [console](bugs/bug-console.md) can clear evidence that arrives during its request.
- A region's lost disks can [raise a quarantine's alarm again](bugs/bug-quarantine-alarm-after-lost-disks.md), if it is from 0.3.0 or was requested twice.
- A [very slow switch](bugs/bug-slow-switch-is-silent.md) counts as silent.
- A refusal's [reason can stay `no_path`](bugs/bug-stale-no-path-reason.md) after a region's failover. A domain's failover in a region [briefly gives that reason](bugs/bug-failover-refuses-with-no-path.md).
- An overloaded parent [is slow](bugs/bug-overloaded-parent-stalls.md), and a listing can fail meanwhile.
- An overloaded network [never settled](many-machines.md) in release 0.2.0. Those runs were not repeated.

## Tests

- No test has a lying leader that omits steps and raises the children's lag.
- The tests for meters, queues, certificates, lost state, and the parent's floods, alarms, restarts and restores were seen failing only with the fix disabled.
- On two slow shared vCPUs, three tests of `LabIT` end with flows still pending. They pass on two vCPUs that run nothing else.
- Nobody has reviewed the deletion of the detector of delayed searches.
- At 6e3887ef, one run of `small` `domain-leader-isolate-from-parent` ended with a pending flow and 3 false refusals, and `wolders` `fiber-cut-partition` took
  413 ms against 295 without the partition. The first two runs overlapped on one machine. Neither result is traced.
- Changes to the controllers shift the seeds' schedules, so a pinned seed soon stops replaying its fault.
- Overloaded runs end with `flow_missing` when the final listing fails. In [a smaller run](runs-at-the-limits.md) the disks had every acknowledged flow.
- One overloaded lab run had 709 `packet_crossed_failed_link`. The lab may have applied the cut late in some partitions; that is not traced.
- The plans' bound on the parent's heap rests on an estimate of 3.5 KiB for each entry. [One run](runs-at-the-limits.md) with short routes and a heap of 1 GiB stayed well below it.

## Refusals and large blackholes

- [Every scenario with 0.4.0](full-size-scenarios.md) has the latest runs, and their untraced failures.
- `wolders` `blackhole` and `covert-blackhole` fail the checks with 6 to 27 false refusals, and with up to 62 in 0.4.0. The cause is a [backlog of retries](bugs/bug-retry-backlog.md),
  which no attempt has reliably shortened.
- One of three runs of `wolders` `fiber-cut` on 0.4.0 had [one false refusal during the run](cost-of-bug-fixes.md). It is not traced.
- On busy machines, single runs of `regions-large` ended with false refusals: 1,832 in `parent-down`, and 12 in `region-censor`. `cut-compromised` had 38 paths above their bound.
  `region-forge` ended with 2,633 on an idle machine.
- A blackhole's routes are shut after 1.0 to 1.4 s, but the flows are moved or refused only after 5.6 s at p99, and 10 s beside a fiber cut. The target is 1 s. A whole domain has no plan.
- Flows that a fiber cut moves into a blackhole stay there for up to 1.7 to 2.04 s. The limit is 2 s, and the goal 500 ms. See [Loss detection](loss-detection.md).
- A route that sends a second's packets in one burst is a slow witness, but is chosen like a steady one. Sweeps still read every counter each second.
- With 40 ms to the switches and no fault, two of three runs of `wolders` failed 9 and 13 routes, none for loss. No bystander moved, and the cause is untraced.
- With 6,700 refused flows under the workload's changes, the simulator counts 100 to 1,500 retries a second. Proofs take half of the search time,
  on every replica. In the lab, the last flows that fit can wait longer than the scenario lasts. See [refusals.md](refusals.md).
- `wolders` `fiber-cut-churn` has a reroute p99 of 4 to 4.5 s.

## Reroute time beside a liar

Measured in the lab on 8-core virtual machines, where a fiber cut of 500 flows with no liar has a p99 of 0.8 to 1.6 s. The target is 2 s.

- With `port_flap`, flows with no endpoint in the liar still miss 2 s in about half of the runs: see [Deadline accounting](deadline-accounting.md). They
  wait once, but the negotiation after the flap takes up to 1 s on these machines. `false_ack` and `stall` with the largest cut miss it in some simulated runs.
- `false-ack` and `stall` are about 0.3 s slower with plans, and `fiber-cut-rolling` sometimes much slower. The cause is not known.
- `lab judge --outside` leaves out every flow that ever enters the domain, so it does not time the flows that a plan moves through it.
- All plans of the reference network take at least 45 s, against the 20 s asked. The Spin model has no second activation.
- With three tiers, a selective blackhole's transit flows are moved or refused after 2.3 to 2.7 s at p99. With true costs and few busy routes, some stay for over 7 s in the simulator.
- A request for a flow that ends in a stalling domain stays pending for the endpoint timeout of 3 s.
- In one run, an honest parent leader was deposed while the former leader of a region with `churn` still sent its backlog.
- On 2 cores, a fiber cut takes 5 to 40 s at p99. In 1 of 33 runs without plans, 26 flows that fit were still refused 40 s after the cut.

## Contingency report and pinned flows

- Networks with regions, diversity groups, switches and whole domains have no plans.
- `contingency list` shows only the eight largest interior risks of each domain. It has not been timed above 30,000 flows.
- A pinned path returns only while the parent is up. If it was lost before an upgrade or a child's loss of disks, it [returns only if it is that child's best](bugs/bug-pinned-flow-does-not-return.md).

## Seeds, soaks and reviews

- 9 of 300,000 seeds fail at f23308d7, 8 of them with three tiers. [Simulator coverage](simulator-coverage.md#open-failures) lists them, and the open faults
  of earlier sweeps, as of 0.3.0.
- A switch without tables can have [a working standby replaced](bugs/bug-silent-domain-moves-standby.md) that crosses its domain in another switch.
- No soak has run above 1,500 flows, with regions, or for more than 50 minutes.
- The last round of the [containment review](containment-review-3.md) found nothing, but it only read the latest changes.
