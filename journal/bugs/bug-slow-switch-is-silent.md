# A switch that applies 150 changes a second counts as silent

**Found by** a model-made tester, as a lead.

**Symptom.** With a backlog of 600 changes, the driver reports the switch as unavailable although it makes progress.

**Cause.** A barrier follows each 250 changes, which take such a switch 1.7 s. A switch that alone delays changes [is silent after 1 to 1.5 s](bug-hung-switch-delays-reroute.md).

**No fix was tried.** More barriers only move the limit, at a cost for every switch that needs a run at full size. A longer timeout brings back the late reroute around a hung switch.

**Test.** `SynchronizationTest.switchThatApplies150ChangesASecondStaysAvailable`. [Fixed later](../switch-timeouts.md).
