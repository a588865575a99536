# A proved loss at one access port degraded the flows to other ports

**Found by** a model-made tester, on Open vSwitch with one access port whose MTU was too small.

**Symptom.** Once the loss was proved, the flows to that switch's other ports showed `packet_loss` and were moved, although they lost nothing. If the port dropped everything, its own flows showed `degraded` instead of `down`.

**Cause.** A leg serves every access port of its last switch, and a verdict named only the leg.

**Fix.** While a port lacks packets, `SinkComparison` adds up what each other port of its legs would lack at the same share. If that is at least 16 packets, and the other port's counter deviates by at most a quarter of them, the verdict concerns only the leg's paths to the lossy port.
`ImpairedLeg` then names the endpoint, through all tiers. That port's counter alone decides between `degraded` and `down`.

| Other option, by reading | Why not |
| --- | --- |
| Charge the port only, as for an unproven loss | The flows would stay on a leg whose switch drops only their packets. |
| Any other port without a suspicion clears the leg | A slow or new flow has too few packets to show a partial loss, and would stay on a lossy leg as `ok`. |

**Cost.** Such a verdict is not logged. After a failover, the port's own finding shows its flows as `degraded` until the loss is proved again.

**What remains.** If no other port gets enough packets, the leg may be the cause, so all its flows share the verdict.

**Tests.** `LegLossTest.provenLossAtOnePortChangesNoFlowToAnotherPort`, `flowLeavesALegThatLosesOnlyItsPackets` and `slowFlowToAnotherPortSharesTheVerdictOfItsLeg`.
