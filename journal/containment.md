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
