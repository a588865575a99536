# A switch that hung with its connection open delayed a reroute by 3 to 4 s

**Found by** a model-made test in the simulator, of a cost that [the driver's design](openflow-driver.md#silent-switches) had accepted.

**Cause.** A flush waits for each switch that it changes, until that is 3 s behind another one. A timeout of 1 s had fired for healthy switches on overloaded machines.

**Fix.** A switch is silent after 1 to 1.5 s if it has 1 to 250 unconfirmed changes, and every other switch that is not silent has answered since the previous tick. An overload seldom delays only one.

**Cost.** A single switch that pauses for 1.5 to 3 s is now avoided meanwhile, and synchronized again. Two lab runs with 100 switches and 1,500 flows on 3 cores had no silent switch. No run at full size was made.
Two switches that hang together, or one with a larger backlog, still take 3 to 4 s.

**Tests.** `RerouteBoundTest.flowIsReroutedAroundSwitchThatHangsWithItsConnectionOpen`. `SynchronizationTest.silentSwitchStopsDelayingFlushesAndRecovers` pinned the old timeout, and now pins the new one.
`switchWithABacklogOrASharedDelayHasTheLongTimeout` has its earlier limits.
