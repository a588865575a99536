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
| Grade the evidence (chosen) | [Security](../docs/security.md#packet-counters) has the table. A timeout moves flows, and has those without a better path refused while they keep their entries. Only a probe, or pings in the route's order together with the class's timeout, shut a route. |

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

## Not traced

- The five bystanders that moved after a restart of the parent did not recur in two starved runs. Overdue packets would move them, and the log would now say so.
- Packets that cross a failed link appeared only when switch threads stalled, and the lab then reported that it had applied the cut up to 22 s late.
- Links that stayed overbooked, deleted flows that kept their paths, and paths above their bound did not recur.

**Tests.** `OverloadTest`, `QueueBacklogTest`, and the overload round of the simulator's seeds.
