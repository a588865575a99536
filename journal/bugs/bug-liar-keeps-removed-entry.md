# A deleted flow's shut entries were still in a switch

**Found by** seed 88100433 of the simulator, which takes another course since.

**Trace.** A lying source confirmed the removal of a flow, and withheld it from its switch. The parent purged that flow, and retired its route: the hops stay for 4 s at 1 kbit/s, for queued packets.
Within that time the liar lost its disks, so it adopted the entry, and the parent began a recovery. The entry became an orphan, whose hops stayed for good, while its flow showed `deleted`.

**Cause.** A survey's trace counted a retired hop as a working one.

**Fix.** A route with a retired hop is broken, like one with a missing hop, since no flow ever joins a retired route. Its source is told that it has failed, which ends the entry, and its hops go.
A domain that has lost its disks knows only its hops' rates. Such a hop counts as retired if it shows 1 kbit/s for a path of over 8 kbit/s, and its switch is read.

**Cost.** None measured.

**What remains.** The entry stays an orphan if other flows keep its route in use, or if every hop's domain has lost its disks and the flow is that slow or starts in a region. It is listed, with an alarm.

**Test.** `RetiredRouteTest`. All four cases had the shut entry without the fix.
