# A deleted flow's shut entries were still in a switch

**Found by** seed 88100433 of the simulator, which takes another course since.

**Trace.** A lying source confirmed the removal of a flow, and withheld it from its switch. The parent purged that flow, and retired its route: the hops stay for 4 s at 1 kbit/s, for queued packets.
Within that time the liar lost its disks, so it adopted the entry, and the parent began a recovery. The entry became an orphan, whose hops stayed for good, while its flow showed `deleted`.

**Cause.** A survey's trace counted a retired hop as a working one.

**Fix.** A route with a retired hop is broken, like one with a missing hop, since no flow ever joins a retired route. Its source is told that it has failed, which ends the entry, and its hops go.
A domain that has lost its disks knows only its hops' rates. Such a hop counts as retired if it shows 1 kbit/s for a path of over 8 kbit/s, and its switch is read.

**Cost.** None measured.

**What remains.** The entry stays an orphan if other flows keep its route in use, or if every hop's domain has lost its disks and the flow is that slow or starts in a region. It is listed, with an alarm.
Fixed seed 126 of the profile `FULL` has come to show that: a put changes a flow's match, its successor keeps the route in use, the source has `false_ack`, and both domains return with old disks.
No bisection has shown why it fails only now. `RetiredRouteTest.entryThatALiarHasKeptOnARouteInUseBecomesNoOrphan` scripts the same fault, and is expected to fail.

**Not tried.** An entry whose path versions the log has issued, and whose flow it lacks, was deleted, so a recovery could remove it. But a leader on old disks can raise the counter before the loss is noticed, and the rule would then remove later flows.
It needs a counter that only a confirmed log advances.

**Test.** `RetiredRouteTest`. All four cases had the shut entry without the fix.
