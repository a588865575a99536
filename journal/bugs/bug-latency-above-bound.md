# A flow above its latency bound stayed `ok`

The two cases that this page calls open now [show `latency_unverified`](../status-without-evidence.md#latency-that-cannot-be-proven), which moves no flow, and their tests [expect only that](../replaced-tests.md#weaker-than-in-040-because-the-product-changed).

**Found by** model-made fault tests, on Open vSwitch.

**Symptom.** With a bound of 60 ms, a flow took 81 ms: 40 ms on its first leg, declared or in excess, and 40 ms on a boundary link. With a bound of 175 ms, another took 191 ms on
one interior link. Neither moved.

**Cause.** The audit compared a probe's time, which omits the first leg, with the whole bound. A link's excess was up to an eighth too low, because the pings that bound a token's
time grew by that factor. And a verdict ignored changes of up to a quarter. The first report named only the last of these two.

**Fix.** A path's record has its first leg's latency, and the audit adds that and the leg's reported excess. A region tells how much of a leg is its prefix. Pings for an overdue token are
at most 2 ms or one step apart, and consecutive around the previous arrival. A verdict follows the last eight samples, once all differ from it by 0.5 ms.

**Cost.** New fields in `PathRecord`, `HeldLeg` and `LegProperties`. A path that an older release stored counts its first leg's declared latency as 0 until it is replaced.
A late token costs more pings.

**Tests.** `LatencyAuditTest.firstLegCountsTowardsTheBound`, `InteriorVerificationTest.flowLeavesALinkThatIsSlightlyTooSlow`.

## A delay that varies widely

**Cause.** The audit subtracts four interquartile ranges. A smaller multiple would move flows whenever machines are busy.

**Fix.** The least lower quartile of four consecutive audits, less 10 ms, also impairs a route. It blames no domain. This takes at least 24 s, and a smaller excess is still missed.

**Failed attempts.** An audit's least sample is too low, since one late marker sets it: 22 ms for a delay of 60 to 140 ms. The third least, less 10 ms, missed that delay too.

**Test.** `LatencyAuditTest.findsDelayThatVariesWidely`.

## Latency on all links of a switch

**Cause.** A delay that all tokens of a switch share was discounted, because a slow control processor causes the same.

**Fix.** Such links also get [loopback tokens](../../controller/src/main/java/io/bulkhead/controller/domain/verification/package-info.java), which bypass the processor of one end.

**Cost.** Two more tokens for each such link and round.

**Test.** `InteriorVerificationTest.latencyOnAllLinksOfASwitchIsFound`.

## Latency on all links of both ends

**Cause.** The loopback tokens of such a link are no later than its senders' other tokens explain, so it looked like two slow control processors.

**Fix.** A switch that sends loopback tokens also gets a local token, which a packet-out injects into its tables. It crosses the control processor both ways, and no link, so its whole
round trip bounds what that processor adds. A link's excess beyond the local tokens of both ends counts.

**Cost.** One more packet-out for each such switch and round. This estimate is too low by two more round trips to the switches. It was not run on hardware.

**Test.** `InteriorVerificationTest.latencyOnAllLinksOfADomainIsFound`.

## A small varying excess, and slow control connections (open)

**Symptom.** With a bound of 50 ms, a flow stays `ok` on a link that takes 54 to 64 ms. So does one on a link of 80 ms, if each control connection takes 20 ms each way.

**Failed attempt.** An audit's floor was at least its third least sample, less 2 ms. Late markers lowered three or four of the 24 samples in two of six audits, so no series was complete.
The quartile tolerates them, but cannot tell this delay from a busy machine's.

**Not attempted** for slow connections. The samples are lower bounds. Adding half of the pings' round trip assumes a symmetric delay, and would impair healthy routes otherwise.

**Tests.** In `SmallLatencyExcessTest`: `varyingDelayThatAlwaysExceedsTheBoundIsFound` and `slowControlConnectionsHideNoExcess`, which are expected to fail.

## Paced reports

**Symptom.** With a bound of 10 ms, a route of 20 ms showed `ok` beside control delays of 5 ms.

**Cause.** The estimate adds half of the markers' round trip, which includes the time for which each tier holds a report back. That made healthy flows `latency_unverified`, so a constant 20 ms was subtracted.

**Fix.** A report says how long each marker has waited, summed over the tiers, and only that is subtracted. Two assertions that the constant had loosened are as strict as before.

**Tests.** `SmallLatencyExcessTest.routeOfTwiceATightBoundIsNotShownAsOk` and `healthyRouteWithATightBoundStaysOk`.
