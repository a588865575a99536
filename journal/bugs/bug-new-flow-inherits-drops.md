# A new flow showed a deleted flow's `meter_exceeded`

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** A flow exceeded its meter and was deleted. Another flow with the same match sent nothing, and was `degraded`.

**Cause.** The domain kept meter drops and fragments by match, which outlives a flow.

**Fix.** It keeps both by flow, and reports only flows that still exist. The tester's case now passes.

**Cost.** One lookup for each reported drop.

**Test.** `MeterHealthTest.newFlowInheritsNoDropsOfADeletedFlowWithItsMatch`.
