# A switch that hung with its connection open delayed a reroute by 3 to 4 s

**Found by** a model-made test in the simulator, of a cost that [the driver's design](../openflow-driver.md#silent-switches) had accepted.

**Cause.** A flush waits for each switch that it changes, until that is 3 s behind another one. A timeout of 1 s had fired for healthy switches on overloaded machines.

**Fix.** A switch is silent after 1 to 1.5 s if it has 1 to 250 unconfirmed changes, and every other switch that is not silent has answered since the previous tick. An overload seldom delays only one.

**Cost.** A single switch that pauses for 1.5 to 3 s is now avoided meanwhile, and synchronized again. Two lab runs with 100 switches and 1,500 flows on 3 cores had no silent switch. No run at full size was made.

**Tests.** `RerouteBoundTest.flowIsReroutedAroundSwitchThatHangsWithItsConnectionOpen`. `SynchronizationTest.silentSwitchStopsDelayingFlushesAndRecovers` pinned the old timeout, and now pins the new one.
`switchWithASharedDelayHasTheLongTimeout` has its earlier limits.

## A backlog of over 250 changes

**Cause.** A batch had a barrier only at the end of each phase, so a slow switch looked like a hung one until then. A hung one kept the long timeout, and one that applied
500 changes a second was taken for silent if it had 3,000.

**Fix.** A barrier follows each 250 changes, so the short timeout holds for any backlog.

**Cost.** One barrier for 250 changes. A switch with a large backlog that alone stalls for 1 to 1.5 s is now avoided meanwhile. No run at full size was made.

**Tests.** In `SynchronizationTest`: `hungSwitchWithABacklogStopsDelayingFlushes` and `slowSwitchWithABacklogStaysAvailable`. They replace a case that required the long timeout for a hung switch with 300 changes.

## Two switches that hang together

**Failed attempt.** The short timeout held whenever most switches had answered. The reroute tries the two one after the other, and took 2.1 to 2.5 s at five phases of the tick.
That still misses the bound, and would take a minority of overloaded switches for silent, as [the first rule](../openflow-driver.md#silent-switches) did. It was reverted.

**Test.** `RerouteBoundTest.flowIsReroutedAroundTwoSwitchesThatHang`. [Fixed later](../switch-timeouts.md).
