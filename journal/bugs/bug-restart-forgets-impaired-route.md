# After a restart of the parent, flows on a lossy or slow boundary link showed `ok`

Impairments have since been [logged](../status-without-evidence.md#unlogged-facts), which replaced the timeouts below, and the pinned test passes.

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** After a restart of all replicas, a flow with 30% loss was `ok` for 4 s, and one with 60 to 140 ms of delay for 27 to 36 s.

**Cause.** The [restored health](bug-restart-shows-ok.md) ended once the children had reported, but the parent measures routes itself, and does not store their impairments.

**Fix.** A restored `degraded` for `packet_loss` or `latency_exceeded` lasts until an active path of the flow is impaired again or replaced, or for 60 s more.

**Cost.** Only these flows are scanned, twice a second.

**Limit.** A flow still shows `ok` meanwhile if the audit of its latency takes over 60 s, as with many slow routes (by reading), or if a worse health, such as `unknown`, hid the cause.

**Tests.** In `RestoredHealthTest`: `flowOnASlowBoundaryLinkStaysDegradedUntilItsRepair`, and `latencyThatEndsDuringARestartExpires` for the timeout.

**Expected to fail:** `RestoredHealthTest.slowFlowThatWasUnknownAtARestartIsNeverOk`. Without the restart, the flow never shows `ok`.

## An impaired standby showed `ok`

**Found by** a model-made tester, on Open vSwitch: a flow with a slow standby was `ok` for 10 to 21 s after the restart.

**Cause.** The fix covered only active paths, and not the cause `standby_failed`.

**Fix.** It covers standbys too.

**Cost.** A standby that is repaired during the restart can show `standby_failed` for up to 60 s, since only probes can rule its loss out.

**Test.** `RestoredHealthTest.flowWithAnImpairedStandbyStaysDegraded`.

## A repaired flow stayed `degraded` for 60 s

**Cause.** Only a new finding, a move or the timeout ended the restored health.

**Fix.** The flow's routes get a complete audit, and after a loss a check. The health ends once these meet the conditions that clear an impairment in a running parent.
A flow that crosses no boundary link of the group needs only its children's reports.

**Cost.** That audit and check for each such route. In the simulator, a flow of 50 packets a second was `ok` 12 s after the restart of a slow route, and 12 or 32 s after that of a lossy one.
A slower flow can still need the timeout.

**Test.** `RestoredHealthTest.flowThatIsRepairedDuringARestartIsOkOnceItIsMeasured`, and `flowThatIsNotRepairedStaysDegraded` for the opposite case.

## An idle lossy flow showed `ok` after 60 s

**Cause.** A running parent ends an idle route's loss after 512 probes, or about 10 minutes. The restored health ended after 60 s.

**Fix.** A restored `packet_loss` has a timeout of 10 minutes while the loss of an active path's route is not ruled out.

**Cost.** An idle or slow flow that is repaired during the restart shows `degraded` for up to 10 minutes, also if a domain had found the loss.

**Tests.** `RestoredHealthTest.lossyFlowThatIsIdleAfterARestartIsNeverOk`, and `lossOfAnIdleFlowThatEndsDuringARestartExpires` for the timeout.

## Failed attempt, for a flow that was `unknown`

A record stores only the worst health, so it is the same for a slow and a healthy flow. The attempt kept every restored `unknown` until its routes had a complete audit.
The test passed, but healthy flows paid for it. In the simulator, after their source and the parent had returned, one flow was `unknown` for 11.4 s instead of 0.4 s,
and 200 flows on their own routes for over 60 s instead of 0.2 s. Any outage of a child and the parent together would do that, so it was dropped.
A fix without that cost needs the hidden cause in the flow's record, which changes the format.
