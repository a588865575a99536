# What the seeds could not see

## Problem

Version 0.2.0 passed 100,000 seeds and then gave wrong answers on the first slow control channel. The seeds ran on fast machines, with
faults of at most 2.5 s and at most 40 updates, and their liar changed fields at random, so it soon incriminated itself. The checker never
compared the API with the tables, excused every path that was never complete, and let any path be shut that had ever had a failure.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How to reach the load thresholds | Thousands of flows; or thresholds drawn from 1 to 8 | Drawn thresholds. The checker is quadratic in the flows, so only 1 seed in 50 has ten times as many. |
| How to keep old seeds | A second random stream for the new draws; or a named profile | A profile. New faults change a run wherever their numbers come from. |
| Where the lies live | In the lab, with a copy in the simulator; or one module | One module, so a lie that a seed finds useful also runs on real processes. |

A pinned seed keeps its scenario, but not its interleaving. Seed 23216 stopped failing before its fault was fixed, when unrelated changes
moved its messages. So a fault of timing also needs a scripted test.

## What the new seeds showed

On the old update path, 76 of the first 300 seeds failed. On the old scenarios the stricter checks alone failed 1 of 300, so most of
the gain came from the conditions and faults. On `small`, `port_flap` left 164 flows without a reroute, and `plausible_costs` left three
flows above their latency bound and three links overloaded after the liar's recovery.

The new engine passed its scripted tests, and the seeds then found the faults that `pinned-seeds.csv` lists. Two had one cause:
**the congestion allowance hid a fault.** It is four times the children's median lag, which also rises when the parent itself has stalled,
or when most children are dead. A late report then counted as current, and health stayed `ok` without end.

## Wrong guesses in the checker

- *Only the time since the repair decides whether a path may be shut.* A parent decided on a current report and was then cut off for 2 s,
  with the command in its socket. No design can recall that, so the clock stops while the way to the switch has a fault.
- *An outage ends when the switch has power.* It ends when the switch has its rules again, which took 1.5 s more in one seed.
- *Health is `ok` 30 s after the last fault.* Proving that a 1% loss has ended takes 512 packets, and a simulated flow sends 10 a second.

## A late loss of signal from a switch

A domain that resumed from a pause acted on a port-down whose port-up was queued behind it. The first fix waited 20 ms after a stall of
the process. Then a stalled connection delivered a port-down 5 s late to a process that had never stalled. Each loss of signal is now confirmed by
an echo, which covers both, and costs one round trip to the switch.

## From 85 failures in 300,000 seeds to a few

Counts are of the 39 failures without lost disks at 2ed94f02. Later sweeps found the causes without a count. `pinned-seeds.csv` has a seed for each fault.

| Cause | Seeds | Fix |
| --- | ---: | --- |
| An overbooked path that only the reverse direction had was never withdrawn | 11 | Each direction is examined. The same omission moved a flow onto its own impaired reverse path without end. |
| A region could not say whether a late failure lasted | 5 | It takes the route into use again, and asks its children. Replacing the route, the first design, cannot work for a refused modification. |
| A region removed a lingering hop from the next route with its label | 4 | A new inherited route ends the lingering. The flow had shown `installed` and delivered nothing. |
| An ingress kept a path that its parent had given up | 3 | `UnknownPaths` withdraws it in every tier. Failing its route had moved the other flows on that route. |
| A synchronization gave an obsolete entry's meter to a new hop | 2 | Such IDs are used last. |
| A loss of signal was older than its repair | | The echo covered one of five ways. The others were a read of the ports, the echo's own reply, the answer to the parent's query, and a disconnected switch's last report. |
| `deleted` relied on a fence that no switch enforced | | A switch that is being read, or whose links are only damped, is not settled. A local flow needs a ready switch on its path. |
| Evidence from before a release was used after it | | Losses and disputes that began earlier are dropped. |
| A gateway missed the end of its session | | It applies the replicas' own rule: two lost connections end a session. |
| A correction omitted a leaf whose rows were higher, but whose inferred bounds were lower | | The domain compares those bounds too. Routing the 120,000 generated flows takes 97,231 rounds, where it took 97,230. |

We guessed that the inspection missed the overloads. It found every one, and the eviction ignored them. Listing the flows on the overloaded link for
twelve seeds at once showed that in a minute: each list had a refused bidirectional flow with no path in its record.

### Changes to the checks

| Check | Change | Reason |
| --- | --- | --- |
| A shut path | Stricter: a meter in the last switch counts | A lingering last hop was taken for open, and its removal 1 s later for the shutdown. |
| Load at quiescence | Stricter: a refused flow counts with the bandwidth in its record | With a lower bound, a round ended before a liar's overload was repaired. A child's own path keeps the bound, since its record has the latest request's bandwidth. Counting those failed 0.3% of seeds falsely. |
| Who may shut a path | Wider: any domain, while its ingress may | A failed route's hops stay until the ingress has answered each commit that names it. |
| When an outage was reported | Wider: also while the ingress switch has no power | The path had no entry then, so its outage was not recorded. |
| `deleted` | Wider: packets may be dropped as they enter the next domain | Only that domain can close a fenced switch's boundary port. This hid [a bug](bugs/bug-early-deleted.md), and is gone. |

## Open failures

This is the state at release 0.3.0. Since then, [early deletes](bugs/bug-early-deleted.md), [legs through a liar](bugs/bug-region-keeps-liar.md), the [stalled session](bugs/bug-session-stall.md),
[wrong first legs](bugs/bug-wrong-legs-after-release.md) and an [overbooked link](bugs/bug-overbooked-link-after-recovery.md) have been traced, and fixed in whole or in part.

9 of 300,000 new seeds fail at f23308d7. None is traced to its root, so some may be faults of the checker. A seed's first digit gives its mode: 1 for
two tiers, 2 for `--tiers 3`, and 3 for `--parent liar`. Replay a seed at its commit: most changes to the controllers change its schedule.

| Seed | Invariant | Observation |
| --- | --- | --- |
| 21544384, 21546195 | `NO_OVERLOAD` | A boundary link is overbooked after a region got old disks. |
| 21549646 | `WHOLE_PATH` | A version changes its leg after a region lost its disks twice. |
| 21582037 | `CONTAINMENT` | A region makes three honest domains last resorts together with a `false_ack` liar, and keeps offering a leg through the liar. |
| 21511224 | `CONTAINMENT` | A region keeps offering a pair through a blackhole, although one domain has both paths. |
| 21597941 | `CONTAINMENT` | A flow is not rerouted around a `route_flap` liar within 1.9 s. |
| 21516474 | `TRUE_STATUS` | A flow shows `deleted` while its disconnected ingress switch has the entry. The path's first link is cut. |
| 21523960 | `TRUE_STATUS` | A flow shows `deleted` while its shut path remains. A lying region confirmed the removal. |
| 31544808 | `FAIL_STATIC` | The parent fails a working route while its destination domain is paused, 1.2 s after the last switch reconnected. Since traced, and [fixed](bugs/bug-activated-route-unverified.md). |

Earlier sweeps found these faults, for which we made no fix:

| Seeds | Fault |
| --- | --- |
| `--parent liar` 319 at 2cb5f3f7 | `QuorumClient` opens a session with two replicas, one of them the liar. The other two connect after the `Welcome`, and outputs are never sent again, so the session stalls until its 5 s timeout. It could end as soon as two replicas' outputs have a gap. |
| 21143704 at a5e875f4, and five others | A region with lost disks confirms the removal of an unknown flow, which a domain still has pending for a disconnected switch. The survey would have to list pending removals. |
| 11157785 | A liar's wrong first leg goes undetected after its release, and the flow stays `installed`. |
| 11211976 | A flow uses a `route_flap` liar twice, when honest domains are last resorts too. |

## Seeds with frequent losses of disks

Before release 0.4.0, 6,001 new three-tier seeds passed at e6f439c7. With the probabilities in `RandomFaults` raised to 0.5 for a domain's disks, 1 for a region's and 0.2 for a long outage, 3 of 6,000 failed.
Two are fixed: [an underestimated path](bugs/bug-region-underestimates-adopted-path.md) and [blocked group members](bugs/bug-absent-domain-blocks-group-members.md).

The third, a `FAIL_STATIC`, has no fix, and its number was not recorded. A switch restarted while it was disconnected for 5 s. Just after its return, the region made its domain suspect with
`no_transit_delivery`, and reported routes through the domain as lossy. A standby that avoided the switch was replaced 3 s later. A scripted test shows the same symptom,
with [`BlackholeDetector`'s evacuation of a silent domain](bugs/bug-silent-domain-moves-standby.md) as its cause.

## The last sweep before release 0.4.0

The goal was 30,000 seeds in each mode. Five shared cores and 75 minutes allowed these:

| Commit | Mode | Seeds | Count | Failed |
| --- | --- | --- | ---: | --- |
| 70c3a093 | two tiers | 200000000-200005999 | 6,000 | none |
| 70c3a093 | `--tiers 3` | 201000000-201005999 | 6,000 | none |
| 70c3a093 | `--parent liar` | 202000000-202005999 | 6,000 | 202005380, `GROUP_DIVERSITY`: [fixed](bugs/bug-plan-commits-reverse-of-member.md) |
| 300e7a39 | two tiers | 200006000-200007499 | 1,500 | none |
| 300e7a39 | `--tiers 3` | 201006000-201007499 | 1,500 | none |
| 300e7a39 | `--parent liar` | 202006000-202006999 | 1,000 | none |

Commit 300e7a39 has that fix, and those for [910035](bugs/bug-unread-prefix.md) and [31544808](bugs/bug-activated-route-unverified.md).

## Seeds before release 0.6.0

The goal was 5,000 in each mode. One core of a busy machine ran about one seed a second, and one with a lying replica in three.

| Commit | Mode | Seeds | Failed |
| --- | --- | --- | --- |
| 0fdca3c7 | two tiers | 611000000-611000399 | none |
| 0fdca3c7 | `--tiers 3` | 612000000-612000399 | none |
| 0fdca3c7 | `--tiers 4` | 613000000-613000399 | 613000214, an exception: [fixed](bugs/bug-restored-region-report-stops-leader.md). 613000306, `TRUE_STATUS`: [open](bugs/bug-ended-loss-in-region-shows-for-minutes.md). |
| 0fdca3c7 | `--parent liar` | 614000000-614000399 | 614000093, `FAIL_STATIC`: a path was shut 4.4 s after its repair, when its paused source returned. |
| 3da75aac | `--tiers 3` | 613000400-613000799 | none |
| 3da75aac | `--profile maintenance --tiers 3` | 611000400-611000799 | 611000677, `GROUP_DIVERSITY`: [fixed](bugs/bug-member-shares-adopted-path.md) |
| 3da75aac | `--profile maintenance` | 612000400-612000799 | 612000454, a fault of the new scenario |
| 1da2b0b0 | `--tiers 4` | 615000000-615000199 | none |
| 1da2b0b0 | `--profile maintenance --tiers 3` | 616000000-616000199 | none |
| 1da2b0b0 | `--profile preemption --tiers 3` | 617000000-617000149 | none |

The profile `maintenance` adds what the others lack: restores by an operator, also of the top group, changed inventories, rejected puts, and children that are late but in order. It is a profile of its own, so that pinned seeds keep their scenarios.
Its restore of the top group loses paths, and no request; `RollbackSweepTest` has those. In seed 612000454 a flow's source was restored too, so its path had no known revision, and was committed again over the same links.
The scenario now permits moves without a loss after such a restore, for the flows that start in a restored child.

## Seeds run with 0.3.0

| Mode | Seeds | Failed |
| --- | --- | ---: |
| two tiers | 11500001-11600000 | 0 |
| `--tiers 3` | 21500001-21600000 | 8 |
| `--parent liar` | 31500001-31600000 | 1 |
