# Unknown health cleared a flow's alarm, and split its outage

**Found by** a model-made tester, on real processes.

**Symptom.** A flow had lost its only links. When its source domain's controllers paused, the critical `flow_down` cleared. With regions, a failover replaced the acknowledged alarm, and one cut became 6 outages.

**Cause.** The gateway took `unknown` for the end of the condition and of the outage.

**Fix.** A flow keeps its condition and its onset until its health is known or it gets a new path. A put in progress does not end it either.
A restarted gateway does not know the earlier condition, so flows that are unknown in its first copy keep the alarms of their priority active, and raise none. A report joins the outages around an unknown span.

**Cost.** Such a flow can delay the clearing of an alarm that was about other flows.

**Tests.** `FlowAlarmTest.acknowledgedAlarmLastsWhileTheHealthIsUnknown` and `restartedGatewayClearsNoAlarmWhileTheHealthIsUnknown`, and `AvailabilityStoreTest.unknownHealthDoesNotSplitAnOutage`.

**Still open.** In two reruns with regions on a starved host, the cut was one outage and the alarm stayed acknowledged, but the report began with another outage, `not_installed`, of 1.5 and 0.2 s.
In the second, the history shows that the new flow was `refused` for that time, because its region was slow. That is a [known issue](../../docs/known-issues.md).
