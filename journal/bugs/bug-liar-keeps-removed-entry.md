# A deleted flow's shut entries were still in a switch

**Found by** seed 88100433 of the simulator, which takes another course since.

**Trace.** A lying source confirmed the removal of a flow, and withheld it from its switch. The parent purged that flow, and retired its route: the hops stay for 4 s at 1 kbit/s, for queued packets.
Within that time the liar lost its disks, so it adopted the entry, and the parent began a recovery. The entry became an orphan, whose hops stayed for good, while its flow showed `deleted`.

**Cause.** A survey's trace counted a retired hop as a working one.

**Fix.** A route with a retired hop is broken, like one with a missing hop, since no flow ever joins a retired route. Its source is told that it has failed, which ends the entry, and its hops go.
A domain that has lost its disks knows only its hops' rates. Such a hop counts as retired if it shows 1 kbit/s for a path of over 8 kbit/s, and its switch is read.

**Cost.** None measured.

**Test.** `RetiredRouteTest.entryThatALiarHasKeptEndsWithItsRoute`. All four cases had the shut entry without the fix.

## On a route that stays in use

**Found by** fixed seed 126 of the profile `FULL`: a put changes a flow's match, other flows keep the route in use, the source has `false_ack`, and both domains return with old disks. The former entry forwarded as an orphan.

**Cause.** Once a delete was complete, the top group had nothing that told the flow's entry from that of a lost request.

**Fix.** When a source confirms a removal, the top group logs a fingerprint of each path's match, version and route label, and keeps the last 16,384. An entry that has only such paths is no orphan, so the synchronization removes it once its switch is read.

| Rejected, by reasoning | Why |
| --- | --- |
| Remove an entry whose versions the log has issued, and whose flow it lacks. | A leader on old disks can raise the counter before the loss is noticed, and the rule would then remove later flows. |
| Record the match, with the highest version at its removal. | After a new `init`, versions start again, so a restore would remove a later flow with that match. |
| Use the tombstones. | They have no versions and last 10 minutes, and a replaced match has none. |

**Cost.** One more small write for each path of a deleted flow, in the batch that completes the delete, and a second once the table is full. That takes about 2 MB in each replica (computed, not measured).

**What remains.** Without a record, the entry is still listed as an orphan, with an alarm: if the restored backup precedes the delete, or the record was evicted. So is one with another path than the top group knew of, because its source had also lied about a reroute, or has repaired it since.
Nothing then tells it from a lost request's.

**Tests.** `RetiredRouteTest`, of which six cases failed without the fix, `RemovedPathsTest`, and the seed.
