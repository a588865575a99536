# A domain's failover hides a meter's drops (open)

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** Two flows older than 60 s lost packets at their meters, one just before the domain's leader was killed and one just after. Both showed `ok` under the new leader.
Drops that continue are reported.

**Cause.** The time of a drop is only in the leader's memory. A new leader's first reading covers the meter's whole life, so it is ignored if that exceeds 60 s.

**No fix was attempted**, for lack of time. Counting the first reading would degrade every flow that ever lost a packet. A fix must replicate each flow's drop count and its time.

**Test.** `MeterHealthTest.failoverHidesNoMeterDrops`, which is expected to fail.
