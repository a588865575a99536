# A domain's failover hid a meter's drops

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** Two flows older than 60 s lost packets at their meters, one just before the domain's leader was killed and one just after. Both showed `ok` under the new leader.
Drops that continue are reported.

**Cause.** The time of a drop was only in the leader's memory. A new leader's first reading covers the meter's whole life, so it was ignored if that exceeded 60 s.
So was the first reading after a switch's disconnection of over 60 s, and a failover cleared `fragments_dropped` too.

**Fix.** The domain logs the drop count of each flow that has had drops, and when its two causes expire. A new leader compares its first reading with that count, or with 0.
A store of an earlier release, or an empty one, lacks a marker, and its first leader ignores the first reading of an old meter as before.

**Cost.** Two new tables, and up to two appends a second while flows lose packets at their ingress. A count has no time, so the 60 s start when a leader reads it: after a long
outage, or a restore of a backup, a flow can be `degraded` for drops that are older.

**Tests.** In `MeterHealthTest`: `failoverHidesNoMeterDrops`, `dropsWithoutALeaderAreReported`, `dropsAtADisconnectedSwitchAreReported` and `lossOfDisksReportsNoOldDrops`.
`InteriorVerificationTest.failoverHidesNoFragments`.
