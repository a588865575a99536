# Containment: an independent review

A model that had written none of the code reviewed it as one fully compromised domain. All numbers are from the simulator.
[Security](../docs/security.md) lists the defences and what remains open.

## Findings

Each of these has a test in `ContainmentTest` that fails without its fix.

| Attack | Before | Fix |
| --- | --- | --- |
| 40,000 probes a second, through four ports that lead to one | An idle bystander's route failed: its own probes were dropped by the shared meter, between two counters. | Meter probes only in the last domain, after the last counter. |
| A source lists the old version beside the new one | 6,000 kbps stayed reserved where 4,000 were due. | An offer is adopted whole. |
| A source reports a false revision | A healthy flow was planned again, at will. | The parent derives the revision. |
| A destination fails every route | 712 reserve rounds in 5 s, for one flow | A token bucket for each flow: fewer than 40. |
| A domain reports 1,000 new local paths | 752 log records | The same bucket, and the latest status wins: fewer than 30. |
| A Hello with 100,000 unknown hops, repeated | 13 sessions in 3 s. The parent's removals also renew the child's byte allowance. | Excess entries delay the next session: 1. |
| A transit domain corrects its costs after 900 ms, again and again | The flow had no path after 2.5 s, and no timeout applied. | The third slow round counts as a timeout. |
| Probes with nonces, to an honest destination | 1,259 reports in 2 s, from only 2,000 probes a second. The parent reads 1,000 a second. | Reports of probes are paced. |

The probe flood broke the bystander only when the new latency audit also sent probes along its route. Without the audit,
40 s of flooding did not; the flaw was the meter's position all the same.

Four changes come from reading alone, and no test shows them: a neighbour's token changes no longer use up a domain's
allowance for advertisements; unknown hops no longer shorten the drain of other hops; repeated unconfirmed labels are
merged; and the text of a child's refusal is not kept.

Suspicions that were wrong: a false down claim affects only the claimant's own link; epochs are clamped; unknown fields
are discarded by the transport; alarm text is truncated; changing tokens cannot get a neighbour quarantined.

## A mistake on the way

Moving the probe meter removed the only entry that matched the traffic class of a transit packet. The simulator passed, but
the differential test showed Open vSwitch turning probes into data and data into probes. The likely cause is that its cache
rewrites the whole label, with the class of the first packet. An entry that matches the class, and does nothing else, fixed it.

## Latency audit

| Option | Verdict |
| --- | --- |
| Neighbours time round trips across a leg | More exact, but it needs a return path and new entries, and a neighbour's word then judges another domain. |
| One-way timestamps | They need synchronized clocks, and either end can forge them. |
| The parent times existing probes | Chosen: no new message or entry, and only domains on a route can influence its result. |

The tolerance of 10 ms is a cautious guess, and was not tuned on a cluster. Subtracting two whole round trips, where two
halves would do on symmetric paths, also errs towards the domain. With 80 ms added to every report of an honest destination,
30 s of audits found no slow route.

## Fuzzing

| Target | Runs | Result |
| --- | --- | --- |
| A child's messages and its frames to neighbours | 20,953 in 121 s | Nothing. The inputs stayed short, so this is shallow. |
| A switch's messages | 13 s; after the fix, 117,990 in 61 s | A truncated error message made the decoder return null, and the driver threw. |

## Leaving a blackhole

Most flows send one packet a second, so waiting for each route to lose three took 2.1 to 2.8 s at p99 on `small`, and 8 to 10 s on `wolders`.

| Option | Verdict |
| --- | --- |
| Evacuate every suspect | Two colluding domains could then move bystanders, and so could a cut in a domain whose controllers are dead. |
| Fail the routes that cross all possible culprits of a loss | Safe with any number of liars, but the rarest combinations of domains still wait for a packet of their own. |
| The same, against at most two liars, when nearly all transit is silent | Chosen. With enough independent witnesses it fails every transit route in one step. |
| Poll a sample of busy routes every 50 ms | Estimated to save 250 ms, for as many messages as the full rounds cost. The liar sees which routes are polled. Not built. |

On `small`, p99 became 1.0 to 1.5 s. Two mistakes on the way: audit probes made single legs seem to work, so their flows stayed a second longer;
and the lag of idle children, 60 ms with four parent replicas, was taken for congestion and added a quarter of a second to every deadline.

The analysis of a round took 0.6 CPU-s on `wolders`, and so set the period of the rounds. It was cache misses: a dozen objects for each route.

Flows were attracted by joining a route that had been verified before the compromise. They now probe it again. One flow on `small` is
requested 20 ms before the compromise, and is still committed after it in some runs.

## Stalls look like blackholes

Faster detection made two overloaded runs of `wolders` suspect 9 and about 20 honest domains. In one, threads of the switch host stalled for 2 s.
In the other, as far as the log shows, probes timed out in a storm, and counters from before the probes were sent decided who was blamed.
Two false suspects then made seven more, because each explains only some of the other's losses.

A stalled switch does not answer counter reads, and a stall hits unrelated domains at once. Both now lengthen the wait. A liar can use the first
to gain 3 s; that is the price of not moving healthy flows.

## A flood that outlived its sender

With four parent replicas, a session is no longer a connection. After `churn`, the next session waited 12 s behind the flood that was still in the sockets,
and 51 flows of `small` ended refused. A peer now reconnects when it abandons more than 1,000 inputs, and is back in 0.4 s.

## Not closed

A lying source can still send on the old and the new version of a flow over one full link. Refusing such moves would refuse flows that
have a path, and one meter for both versions needs entries for single flows in transit domains.
