# Independent fault tests

A model that wrote none of the system listed its promises, ran faults against them, and checked the records.
The machines were virtual, with 1 to 8 cores and 4 GiB per core; their speeds differ by up to a factor of 2.

## Separate machines

`small` ran on ten machines from `lab init --hosts`: one for the switches, gateways and clients, and three each for the parent,
for `carrier-1`, and for the other domains. Two deployments shared them, and so the faults. One played `lab run` with 10 changes a
second, for evidence from the switches. The other served a separate client with 24 threads, which made conditional changes with
idempotency keys, recorded every attempt, and read a quarter of its puts back through the other gateway. The checks: the
final listing has each flow's last acknowledged revision and content, nothing is pending or unrequested, no read is stale, and
revisions are unique and follow real time.

| Faults | Acknowledged | Violations | Gap in acknowledgements |
| --- | --- | --- | --- |
| Partition of each replica in turn, one-way partitions, all groups' replicas of a machine at once, a three-way split of the parent; power loss of each machine in turn, and of each set of three at once | 41,812 | 0 | 1.1 to 2.2 s for the parent's leader; 16 s for all three, restart included |
| Corrupt snapshot and log on the parent's leader; a full disk on its leader, then on all three; one replica down and another restarted, then `replica force-recovery` | 20,785 | 0 | 1 to 2 s for one replica; otherwise until the operator acted |
| After the fixes below (255ca2b): partition and power loss of each machine, power loss of each set of three, a gateway paused for 18 s | 26,553 | 0 | 0.9 to 2.0 s; 18 s for all three; 15 s, the client's timeout, for the gateway |

A replica with a full disk exited with `No space left on device`, and the gateways answered 503. The group with one replica
down and one restarted had no leader until recovery was forced, and had one 2 s later. No machine was used to test the full or
corrupt disk of a domain, overload (429), `replica replace` or a restore.

In the last run the switches' evidence had no violation of an invariant, but failed with four `change_sent_late`: the
lab's client holds a flow's third change until two earlier ones are acknowledged, and the parent was down for 18 s.
Now each change goes at once, in a batch with its unacknowledged predecessors and under their idempotency key, so exactly one such batch
takes effect. Conditional batches could not do this: the retry of a put succeeds whenever the flow already has its content.

## A group down, and a link cut

One machine with 4 cores. All three runs passed the independent checker.

| Down | Cut | Result |
| --- | --- | --- |
| `carrier-1`, killed | its busiest interior link | All 21 transit flows moved, in 1.6 to 2.3 s. 54 flows were refused as `domain_unavailable`, and none remained so after its return. |
| `grid-03`, paused | the same | 99 transit flows moved in 1.9 to 5.4 s, and 32 were refused in 2.0 to 5.5 s. The 13 that start in it stayed down, and still showed as `installed`. No `domain_unavailable` remained after its return. |
| the parent, killed | an interior link of `grid-05` | All 45 local flows moved in 18 to 101 ms, and 8 others switched to their standby in 17 to 47 ms. The other 15 waited for the parent. |

The first two miss the 2 s target. Loss is declared only after three rounds of counters, which keeps a stalled switch from
moving healthy flows, so this was left as a documented limit.

## Soak

`lab soak` on `small`, 30 minutes, 8 cores: 17,999 changes, about 350 events and 36 million packets in each run.

| Seed | Lab's judge | Independent checker |
| --- | --- | --- |
| 1, 2 | pass | pass |
| 3 | pass | 70 violations, all from the lost notification below |

The lab's judge missed those: it excuses a path that was ever damaged, also after the repair. The whole of seed 3 was not repeated
after the fix; a 25 s extract of it failed 1 of 2 runs before, and 0 of 8 after. An earlier run of seed 2 had one `change_sent_late`.
After the fixes, 7-minute runs of seeds 5 and 6 passed both checkers, and seed 4 failed with one `change_sent_late`.

| Seed 1: peak in the 5 minutes up to minute | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Resident MiB, 3 parent replicas | 1,721 | 2,086 | 2,434 | 2,365 | 1,836 | 1,987 |
| Resident MiB, 24 domain replicas | 6,221 | 6,454 | 6,506 | 6,501 | 6,658 | 6,612 |
| Resident MiB, 2 gateways | 631 | 740 | 860 | 883 | 978 | 1,000 |
| Disk MiB, all replicas | 19 | 33 | 54 | 70 | 86 | 97 |

Memory nearly levels off, with the help of restarts. Disk use does not: in 30 minutes no domain's log reaches its first snapshot at 16 MiB,
nor the audit log its limit. So another run sent 1,000 changes a second over a level number of flows, without faults. It made about a million in 18 minutes, with a
pause of 2. In the second half, a parent replica's disk stayed between 104 and 143 MiB, and the domains' had just begun to fall after snapshots.
A follower's memory stayed at 1,384 MiB. The leader's still rose by 60 MiB a minute, to 2,171 MiB, within its fixed heap of
3 GiB; its live data was not measured.

### Bounding the disk

Snapshots now follow the store: one is due when the log reaches the last snapshot's size, and waits for a second without a burst.
Segments shrank from 4 MiB to 128 KiB, because the open one cannot be purged. Seeds 3 and 11 then passed both checkers in 30 minutes.

| Seed 3: peak in the 5 minutes up to minute | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Disk MiB, 24 domain replicas | 5 | 6 | 7 | 7 | 7 | 7 |
| Disk MiB, 3 parent replicas | 5 | 8 | 11 | 13 | 16 | 16 |

The parent's store still grew, towards the 40 MiB of its audit log and reply cache, which would take hours. Filling them before
time 0 would not show a level either, since the log would then grow by 40 MiB between snapshots. So their limit became a setting, and the soak uses 1 MiB.
Process logs grew by about 1 MiB in all.

Two guesses were wrong for large networks. Small segments and snapshots inside a storm cost a fifth of Ratis's CPU time there, and a
domain's storm often writes less than the first burst threshold of 128 KiB a second. It is now 16 KiB.

With that setting, seed 12 passed, and the parent's disks stayed at 8 to 9 MiB from minute 10. Its gateways' resident memory still rose
in a straight line, because a quiet JVM takes half an hour to touch a young generation of 384 MiB. Small labs now give it 64 MiB.

The leader's rise at 1,000 changes a second was no leak either. In 1.4 million changes with the default limits, and the three-replica parent:

| Minute | 4 | 10 | 14 | 18 | 20 | 22 |
| --- | --- | --- | --- | --- | --- | --- |
| Live heap of the leader, MiB, after a forced collection | 183 | 242 | 259 | 272 | 224 | 229 |
| The same of a gateway | 77 | 85 | 79 | 85 | 76 | 79 |
| Disk of a parent replica, MiB | 87 | 152 | 192 | 216 | 184 | 151 |

### The lab's judge

| Difference from the independent checker | Cause | Fix |
| --- | --- | --- |
| It missed seed 3's removals of healthy paths | A path that was ever damaged stayed excused | The failure must have ended at most 2 s before the path broke |
| Its slowest flow took 2.2 s instead of 8.6 s | It judged a refusal by the capacity that was free throughout the 2 s after the cut, which counts each flow's old and new paths together | The last second only. Both now give 8,624.7 ms, and the same p50 and p99. |

## After the parent's change to four replicas

All of this ran on 1eb5394. The tester wrote neither the agreement protocol nor the replay.

| Check | Result |
| --- | --- |
| The 16 `parent-*` and `domain-*` scenarios of `small`, and `switch-reboot` | All passed both checkers. |
| 30-minute soaks, seeds 3 and 13 | Both passed both checkers. No replica logged a divergence. |
| `carrier-1` killed, and its busiest link cut | All 21 transit flows moved in 1.2 to 1.6 s. |
| `grid-03` paused, and its busiest link cut | The transit flows moved or were refused in 0.9 to 1.6 s, now that routes through a silent domain are probed every round. |
| The parent killed for 10 s, with a put and a delete of 40 deleted flows meanwhile | Passed. |

| Seed 3: peak in the 5 minutes up to minute | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Resident MiB, 4 parent replicas | 3,031 | 3,056 | 3,314 | 3,533 | 3,489 | 3,146 |
| Resident MiB, 24 domain replicas | 4,268 | 4,344 | 4,439 | 4,449 | 4,453 | 4,464 |
| Resident MiB, 2 gateways | 725 | 1,005 | 1,060 | 1,062 | 1,076 | 1,077 |
| Disk MiB, parent | 15 | 18 | 20 | 21 | 21 | 21 |
| Disk MiB, domains | 6 | 6 | 7 | 7 | 7 | 7 |

The test on separate machines used one for the switches and clients, four with one core for the parent, and three with two cores for the domains.

| Faults | Acknowledged | Lost | Gap in acknowledgements |
| --- | --- | --- | --- |
| Partition of each parent replica, two of them one-way; a split into two and two; partition of a domains' machine; power loss of each machine in turn, of all four of the parent, and of all three of the domains | 47,041 | 0 | under 1 s for a partitioned replica; 5.7 s for the 6 s split; 38 s for all four, restart included |
| In the parent: a corrupt segment; a full disk on one replica, then on all; one replica down and another restarted, then `replica force-recovery`; power loss of all four, one of them with an empty disk | 38,938 | 0 | under 2 s for one replica; until 16 to 24 s after the operator acted; 17 s for all four |

In the first run, the switches' evidence passed both checkers. The separate client's final listing came 55 s after the domains' power loss, while
their 48 JVMs were still starting on six cores, and showed 376 deletes as pending. The same record passed against a listing a minute later, with nothing pending.
Two gaps of 9 and 12 s, during the parent replicas' restarts in turn, are not explained, because a restart overwrote the logs. A likely cause is that the
previous replica had not finished starting on its one core.

Two more soaks followed. Seed 14 passed both checkers on f914755. **Seed 15 failed** on 16342ff, with four `standby_path_incomplete` of one flow.
The parent was cut off and a domain was dead while an SRLG failed for 1 s. When the parent returned, 4 s after the repair, it acted on the delayed report
and removed a healthy standby. The active path was untouched. That is the remaining limit of `FailStatic`, and it is not fixed. In that run the gateways stayed at 472 to 483 MiB
from minute 10, and the parent's replicas rose from 3,402 to 3,670 MiB.

## Every scenario

On 4bac66c, one run each, all passed the lab's judge and the independent checker: the 32 scenarios of `small`, `forge` and `censor` of a follower too, the 4 of
`regions`, and the 8 of `wolders` below. The small ones had one 8-core machine. `wolders` had nine, with all switches on one: with the switches on two, the tunnels lost millions of packets, and
the lab rejected the evidence. The lab cannot compromise a group on another machine, so the other 4 scenarios of `wolders` were not run here.

| Workload | Reroute p99 |
| --- | --- |
| `wolders` | `link-cut` 0.9 s, `fiber-cut` 1.6 s, `-silent` 2.2 s, `-repair` 2.5 s, `-leader-kill` 3.6 s, `-parent-down` 18.3 s; `steady` and `parent-outage` have no cut |
| `regions` | `fiber-cut` 2.5 s, `region-leader-kill` 5.2 s |
| `small` | 2.6 s in `stall` and `false-ack`, and under 1 s in the others |

With the fixes below, seeds 1 to 100,000 of the simulator pass with two tiers. With three tiers, 8 of seeds 1 to 50,000 fail, and are not fixed.
Seven leave the directions of a bidirectional flow with different paths: in the two that were traced (3746 and 40559), a region answered the parent's
alignment without passing it to a domain that had been compromised. Seed 23216 breaks `WholePath`, and was not traced.

## What failed

| Seen in | Fault | Fix |
| --- | --- | --- |
| Soak, seed 3 | The parent was down, and a transit domain was electing a leader during the three announcements of a failed route. The source never switched over. After the repair, the returning parent removed the route under traffic. | A domain without a parent repeats its announcements. |
| 3 of 100,000 seeds | Probes that a broken OpenFlow connection had lost were counted as sent, so the parent failed a healthy route. | A probe counts once the switch has answered a later request. |
| 1 of 100,000 seeds, after the storm's rewrite | A domain reported a broken first leg ahead of its log, and its leader crashed. The parent told the next leader that the whole route had failed, which removed a bystander's healthy path. | The parent takes such a path back. |
| 1 of the next 100,000 seeds | The same, when the parent failed over too: its record had dropped the path and its reservation. | The record keeps them until a status omits the path. |
| 1 of 50,000 seeds with three tiers | A region's new leader listed older versions in an unconfirmed status, and the parent failed their live routes. | An unconfirmed status fails no live route. Only that seed tested this. |
| A run under CPU starvation | A path that failed while it was in the domain's log never reached the switch, but was reported as installed. The first guess, a new leader's Hello, was wrong: the election preceded the request. | That status is withheld. |
| Separate machines | `client.json` had an absolute `ca_file`, so a copied lab did not start. | It is relative. |
| Separate machines | The lab's client took an earlier delete's revision for the acknowledgement of a later one. | It requires a higher revision. Only a scripted run tests this. |
| 9 of 12 three-minute soaks | The generator halved 16 kbit/s flows to 9, below the 9.6 that they send, and the meters rightly dropped packets. | Its author made it double the bandwidth, which is as strict. |
| `fiber-cut` on 2 cores and 8 GiB | 1,678 and 2,278 violations: domains timed out, and flows were refused or stayed pending. | See below. |

The first guess for 2 cores was memory, at 7.6 GiB. But the second failure had no major page faults, and smaller heaps (5.2 GiB) still left
2, 17 and 583 violations. The main cause was that the lab ran domains at niceness 10. Without that, 4 of 4 runs passed the independent
checker, with a reroute p99 of 3.2 to 9.7 s; the lab's judge failed the slowest with one `path_incomplete`, 1.4 s after the cut.
That machine was given up before its evidence was saved, so the cause is unknown. At a16faf3, 2 of 3 more runs passed. The third, on the
machine that had failed every earlier run, again had false refusals and pending flows: 2 cores are not reliably enough for `small`.

## The simulator's three relaxed checks

| Check | As strict as the invariant? | Action |
| --- | --- | --- |
| A cut-off ingress switch may overload a link | No. It excuses a real overload, which no controller can tell from a dead switch. It was also wider than that limit, since it did not require a lost control connection. | Narrowed, and listed as a limit. |
| A version that a disconnected switch never saw | No. Without the excuse, 2 of 100,000 seeds fail, and in both a switch loses a healthy path. That is a limit of the system, not a fault of the check. | Kept, and listed as a limit. |
| No load beyond a hop metered at 1 kbit/s | Yes for `NoOverload`, to within that rate. But nothing caught a healthy path through such a meter. | That is now a `WHOLE_PATH` violation. |

With the stricter checks and all the fixes, seeds 1 to 100,000 passed at 255ca2b.

The first two excuses were later removed from the simulator, with their causes:

| Exception | Options | Chosen |
| --- | --- | --- |
| A cut-off switch overloads a link | Keep its capacity reserved until it returns, which falsely refuses flows after every real switch failure. Or stop its packets. | Its neighbours drop them, before the capacity is reused. Requiring it to seem dead as well kept a new leader from reusing the capacity once a link had returned; the fence alone suffices. |
| A switch that missed a failed move loses its old path | Roll back when the move fails, which may select a removed version again. Or decide when the switch is read. | The latter. Replaced paths are logged until the switch settles. |
| The same, when its old active path has failed too | Found by 2 of 100,000 seeds after the first fix, which kept only the active path. | It keeps the surviving standby. |
| A route is given up after its link was repaired | Let failure reports expire, which helps only if the parent was killed, not paused or cut off. Or probe before acting, which slows every reroute. | Neither; it remains a limit. |

## Growth in a soak of 0.3.0

The table shows `lab soak --minutes 50 --seed 24` with 8 domains and 1,500 flows, on 6 vCPUs of a virtual machine, with a build of 0.3.0. It had no violation. Each value is
the highest sum over the tier's replicas in that interval, in MiB. A domain's replica takes about 50 MiB more once it has led, until it restarts.

| Minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Resident memory of the 4 parent replicas | 3,267 | 3,429 | 3,361 | 3,320 | 3,264 |
| Resident memory of the 24 domain replicas | 4,683 | 4,816 | 4,866 | 4,819 | 4,923 |
| The parent's disks | 23 | 27 | 30 | 29 | 29 |
| The domains' disks | 9 | 11 | 11 | 10 | 10 |
