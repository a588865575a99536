# Status without evidence

`ok` meant "no finding". Findings were lost at a restart, or never made. A model-made study traced nine pinned tests to that, and proposed the rule: **`ok` needs a recent measurement, and every
fact that a Hello cannot supply is in the log.** This page covers routes and the parent.

## Unlogged facts

A new leader used to guess from a flow's stored health which routes might be slow or lossy, and held that guess for 60 s or 10 minutes. A flow that was `unknown` at the restart hid its impairment.

| Option | Verdict |
| --- | --- |
| Store the impairment in each flow's record | A route has up to thousands of flows, and a new flow would not inherit it. |
| Show every flow as `unknown` until it is measured again | A latency pass over 37,600 routes takes minutes, and would rewrite every record twice. |
| One record for each route with a finding (chosen) | Healthy routes cost nothing. Both timeouts and both flags are deleted. |

A region now also logs its legs' latency, every status carries the cause of a region's move, and a repeated quarantine keeps its first time. An impairment that release 0.4.0 found is not in the log, and is found again after the upgrade.

## Latency that cannot be proven

An audit's sample is a lower bound, which each control connection's delay lowers. Adding half of the markers' round trip removes that bias, but may overshoot, so the result only changes the status.

| Estimate | Verdict |
| --- | --- |
| The sample plus half of the round trip, as the study proposed | With four parent replicas the sample already includes the time that they took, which then counts twice: tens of milliseconds, against bounds of 10. |
| Each domain reports its ping's round trip | It misses slow connections to the parent, and needs a field in two tiers. |
| A second marker without that correction (chosen) | One more ping for each sample, and no change of the protocol. |

The estimate was first taken for unbiased. But children pace their reports, which added up to 8 ms, and 2 of 1,000 seeds with regions ended with a healthy flow `degraded`. It now omits 20 ms, so an excess below that can hide behind slow control connections.

The estimate must exceed the bound in four consecutive audits, since a busy machine delays probes too. In the simulator, 57 ms against a bound of 50 ms, 54 to 64 ms, and 40 ms against 10 ms behind
control connections of 30 ms each way all show within 45 s. A delay that varies from 40 to 70 ms does not.

## Small losses

A check tolerates one lost packet in 512. The sweeps already read both ends of each route, and packets in flight only raise the difference of those counters. So the growth of its minimum over 10 s windows estimates the loss.
Strict bounds from successive sweeps were rejected: their slack is four seconds of packets, which 0.1% exceeds only after an hour. The estimate is published when it halves or doubles, because each change rewrites the records of the route's flows.

## Shown with the flow

A route whose last domain counts nothing for 64 sweeps is `path_unverified`; an idle one gets a probe every 16. A quarantine on the active path shows as `degraded`, at 1,000 flows a tick, since a liar can have itself quarantined in a storm.
The parent knows only shared SRLGs, so those inside one domain show in a trace and not with the flow.

**Tests.** `RestoredHealthTest`, `SmallLatencyExcessTest`, `MeasuredStatusTest`, `EarlyDeleteTest`, `HealthApiTest`, and the simulator's round with a slow link.
