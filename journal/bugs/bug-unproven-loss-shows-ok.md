# A flow showed `ok` until its loss was proved

**Found by** model-made reviews of the documented limits.

**Symptom.** A switch with correct tables drops packets. Its flows showed `ok` for up to a minute at a total loss, and for ten at 1%. A slow flow that lost everything beside fast ones, below 0.2% of their packets, showed `ok` for good.

**Cause.** The status waited for the proof that moves flows. That proof allows for counters that are 2 s old and for full queues, so it needs a loss of 10 s of *all* traffic to the leg's end.

**Fix.** The status no longer waits for it. `DeficitTrend` measures the counters' real skew, as the largest recent fall of their difference. Ten rises above that skew, or two intervals in which nothing arrives, make the flows `degraded` with `frames_dropped`.
That concerns every leg to that end, or only the access port if the leg delivers all packets to another one: a model-made tester saw the flows of other ports degraded. Only the proof moves a flow.

In the simulator, a total loss shows within 30 s, 1% of 50 packets a second within 90 s, and the total loss of one packet a second beside 1,000 within 120 s.

| Failed attempt | Result |
| --- | --- |
| Rounds of a fixed length | By reading, not run: they drift slowly against a switch's cache of counters, which looks like steady growth. |
| A random delay of up to 0.5 s, then of up to 2 s | A false finding in the unit test with a cache of 1,665 ms. Multiples of the golden ratio give none for any period from 20 ms to 2 s. |
| A series ends after a fixed pause | One read that was 25 ms late raised the skew, and so the next step's height. The pause now follows the skew. |
| Suspecting only legs or routes of which the deficit is 0.2% | A slow flow can share both with a fast one. |

**Cost.** A healthy flow to the same access port, or on the same route out of the domain, is `degraded` too. A suspect end is read every 5 to 6 s instead of every 10 s.

**What remains.** A change of the flows to that end starts the series anew. The time grows with the skew times the fast flows' rate. Between the source's and the last domain, the parent's checks and its estimate of loss apply.
An access port's small MTU shows in the same way once it drops frames steadily, since its counter omits them, and before that only to `switch check`: OpenFlow 1.3 reports no MTU. No counter can show a loss before it has been read.

**Tests.** `LegLossTest.lossShowsBeforeItsProof` and `totalLossOfASlowFlowShowsBesideAFastOne`, `DeficitTrendTest`. `LegLossTest.totalLossInsideASwitchShowsWithinFiveSeconds` is expected to fail:
every switch is read only each 10 s, and an outage takes two readings after a baseline. Reading more often was not tried.
