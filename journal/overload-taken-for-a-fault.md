# Overload taken for a fault

On a host that withheld half of the CPU time, two of six full-size runs removed 682 and 162 healthy paths, and honest domains became a last resort. No log said why.
All reviews and studies named here are model-made.

## Tracing

Each group now logs the cause of every route that it shuts or impairs, one line for each cause and tick. The runs below have 8 domains, 240 switches and 3,000 flows on three cores.
A script gave random threads idle priority beside a busy loop. Each row is one run, and other work shared the cores in some, so compare the kinds of result and not the counts.

| Stalled threads | Before | After |
| --- | --- | --- |
| A quarter of all, for up to 2 or 4 s | no removal in two runs | no removal, and no suspect |
| 30% of the switch host's, for up to 7 s | **661 healthy paths removed.** An honest domain was excluded as a blackhole (134 routes), and others lost single routes. | **None removed**, and none excluded. 600 bystanders moved, make-before-break. |
| The same, with the cores also taken by tests | | 573 removed, after one thread had starved for 30 s. Its neighbours then report a loss of signal, as documented. |

The cause was one constant: a packet with no probe behind it counted as lost after 2.5 or 3 s, "whatever the timeouts say". So a stalled switch, which still had the packets and answered no ping,
was proven to deliver nothing. Stalls of 2 s sufficed when they followed each other along a route. Pings had the same flaw: two domains could each answer in time while the packets went from one to the other.

## Late packets

| Option | Verdict |
| --- | --- |
| A longer timeout | Any constant is exceeded by some stall, and delays every blackhole. |
| Only an overtaking probe or the class's timeout counts as loss, as the study proposed | A blackhole that drops probes would be excluded after 3.75 s, not 1 s, and its flows would have left with the evidence. The class's timeout also removed the paths above. |
| No timeout ever shuts a route | A dead route would hold its capacity for good. |
| Grade the evidence (chosen) | [`controller.parent.detection`](../controller/src/main/java/io/bulkhead/controller/parent/detection/package-info.java) has the rules. A timeout moves flows, and has those without a better path refused while they keep their entries. Only a probe, or pings in the route's order together with the class's timeout, shut a route. |

This deleted the report of a saturated link, which existed only to keep a timeout from shutting a route.

A blackhole's transit routes are still shut on pings alone, after 750 ms. Moving a carrier's flows make-before-break had delayed its proof before (see [Loss detection](loss-detection.md)), and an honest domain
would have to answer every ping on idle links while none of its routes delivers.

Wrong guesses:

- **Invalidating every path on a silent route** kept a flow on its dead active path, because only a compliant flow selects its standby. Only flows without an unimpaired path are invalidated.
- **Overdue packets first left a domain suspect for good,** as a silent domain stays so until it delivers, and its flows had left. Such evidence now lasts 4 s, and never doubles.
- **A route stayed `degraded` for 512 packets after its late packets had arrived.** Their arrival now ends the impairment.
- **A region judged the span between two visits of a route,** where it can neither ping nor probe, and never cleared that finding.

## The parent's backlog

Deadlines grew by four times the median child's lag, which rose at once and decayed in a second. That was wrong in three ways:

- A stall of the parent left only the few children with an open command late, so the median stayed low and those children were blamed.
- When the median did rise, the stall lengthened the *following* deadlines by four times its duration. In an activation the lag does not even decay, so after a change of leader of 1.2 s, a plan
  waited 0.33 s + 4 × 1.2 s for an isolated domain. All other updates wait for an activation. In the simulator, an unrelated flow then took 5.15 s, and now takes 1.65 s.
  That matches the 350 bystanders that were down for 5.5 s, though no run on real processes repeated it.
- Health allowed for at most 1 s of it, so a backlog of 3 s rewrote every flow as `unknown`, which added to the backlog.

Now one clock measures a child's time. It stops in the parent's stalls, and slows with the median lag, itself measured without those stalls. Absent children no longer count as prompt.
Letting the leader report its execution backlog was rejected, since a lying leader could lengthen every deadline.

With a cut, two isolated domains and a change of leader, the slowest bystanders took 3.8 s before and 4.2 s after, in one run each. Neither log shows an activation, and the second run preceded the fix for those. Of that time, the change of leader took 1.1 s, confirming the late reports 1.1 s,
and the end of the isolated sessions 0.3 s more; the rest was negotiation on saturated cores. On starved cores the change of leader alone took 5 s.

## A starved host

A run of c74299c2 on a busy host moved 197 bystanders, and its logs were not kept. Later full-size runs on a machine that was full before the cut, and five runs of 10 domains
whose processes shared one core with busy loops, showed the first two mechanisms below. That either caused the 197 moves is an inference.

| Mechanism | Evidence | Fix |
| --- | --- | --- |
| Domain leaders handed over for no reason. Each new leader read all tables, and the parent rewrote the health of its flows, which added to the load. | 87 to 140 handovers in each full-size run, nearly all with "reaches 0 switches". A switch thread took seconds for one pass over its connections. | A follower's answer to a ping of an *earlier* survey counted as new. Now only the present survey's pings count, and two surveys must agree. The next run had 12, all before the parent had started. |
| A packet that waited in every domain was overdue after 2.5 s in all, so its route was impaired and its flows moved. | One run impaired 6 routes and held overdue packets against a carrier. `OverloadTest.starvedHostOfAllSwitchesMovesNoFlow` failed for stalls of up to 1.5 s and more. | The timeout grows with the median child's delay of counter reads, for each domain on the route. A minority cannot raise that. |
| A slow source sent a new route's first probe late. The parent failed the route, blamed the neighbour too, and tried again, which kept the source overloaded. | On 15 machines with up to half of their CPU time stolen, 2,010 log lines of lost first probes, nearly all at one source, and a load that never settled. `OverloadTest.slowEndDomainCostsANewFlowOnlyTime` failed. | A probe is lost only once its source has acknowledged it, and its destination a later command, or after 6 s. It is repeated only after that acknowledgement. That cluster run was not repeated. |

Wrong guesses:

- **The second survey alone** left 27 handovers in a run, since it too accepted the answers to older pings.
- **The children's clock for overdue packets.** It follows acknowledgements, and those of heartbeats need no switch.
- **Packets of "bystanders" without a rule, just before a cut.** Their flows were affected. The packets had waited 200 to 460 ms in a starved switch thread, and met a route that had been shut since.

A domain whose switches alone stall for over 2.5 s still loses its flows, make-before-break, since a blackhole looks the same. Domains still become a last resort for 3 s on a starved host, 0 to 26 times in a run.
That moves no flow. The two runs of a lost carrier that did not end were not repeated.

## A domain with a backlog

The children's clock excuses only what most children share. One saturated domain still had its flows refused after 1.5 s, and from 3 s each round was cancelled and sent again, to the end of the same queue.
So a lasting lag of 3 s at an endpoint, or of 1 s in a transit domain without an alternative, installed nothing, and the retries kept up the lag. `LaggingDomainTest` reproduces both.

| Option | Verdict |
| --- | --- |
| A longer timeout | Some lag exceeds any constant, and a paused domain's flows would wait as long for their refusal. |
| Count the time since the last acknowledgement | A saturated domain acknowledges in bursts, seconds apart. |
| Count only silence, while the domain has not reached the round's commands (chosen) | A busy domain reports every 150 ms. One that acknowledges and withholds the answer gains nothing. |

A liar can thus keep the flows that end in it `pending` for up to 10 s in each round, after which its session ends. A flow that needs a lagging transit domain is still refused after one deadline, and its retry waits.
Regions keep their fixed timeouts. The wait for a commit, and the timeout of an operator's move, had used real time; they now use the children's clock.

Three more wrong answers appeared only on slow machines:

| Symptom | Cause | Test |
| --- | --- | --- |
| `OrphanIT` once had two imported orphans refused. | The takeover restarts the region's session, and then its domain's. The logs show 1.4 s for both, and after 1 s a pending flow was refused because its region omitted a domain. The reason was not kept, so that this check fired is an inference from the simulator. | `OrphanTest.slowTakeoverRefusesNoFlow` |
| 80 flows showed `no_path` on an intact network, while a new leader's switches did not reply. | The search for a better reason assumed that silent switches answer, but left their boundary links unconfirmed. It also ignored a link that the flow avoided after a lost probe. | `RefusalReasonTest`, `UnreportedFaultTest` |
| Seven full-size runs logged a loss of state at their first start. | A handover came between the reading of a switch's generation and the role request, so the successor took the switch for a restarted one. | `FirstStartTest` |

**The storm's 2 removed paths** were not healthy when their removal was decided. Their link was cut at 125.0 s and repaired at 129.0 s. The source domain failed the routes at 126.5 s, and the switches
lost the entries at 131.8 s, while several of that domain's switches did not reply. That is the [removal in flight](bugs/bug-repaired-path-shut.md), lengthened by the stall.
**Its 58 refused flows** were a reoptimization that the end of the run cut short: the count was still falling, from 365, and two false failovers had each taken a domain away for 7 to 9 s.

## Not traced

- The five bystanders that moved after a restart of the parent did not recur in two starved runs. Overdue packets would move them, and the log would now say so.
- Packets that cross a failed link appeared only when switch threads stalled, and the lab then reported that it had applied the cut up to 22 s late.
- Links that stayed overbooked, deleted flows that kept their paths, and paths above their bound did not recur.

**Tests.** `OverloadTest`, `QueueBacklogTest`, and the overload round of the simulator's seeds.
