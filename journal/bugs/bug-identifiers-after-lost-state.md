# Revisions and event IDs repeated after a loss of state

**Found by** model-made testers of the API and of the operator's tools.

**How it showed.** After a restore of the parent, a put got a revision that a lost put had had, so a stale `If-Match` erased it. A stream
that resumed with a lost event ID got no `reset`, and kept flows that no longer existed. In the recovery without a backup, a flow that was
put with more bandwidth got its old revision, so its old path counted as compliant and dropped most packets.

**Cause.** The counters continued from the backup's values, or from 0. A recovery skipped only the revisions that children still held.
Audit sequences and alarm IDs repeated in the same way.

**Fix.** Every leader continues revisions and event IDs from the time in microseconds, and logs the event IDs that it skipped. The parent
resets a gateway's mirror, and a gateway a stream, whose position is in such a gap. A restore makes all earlier positions a gap, and also
raises audit sequences and alarm IDs. No child's claim moves the counter any more.

**Rejected.** Skipping only on a restore: a parent with old or empty disks serves requests before any child can tell it so. Adding a
constant: a second restore of one backup would repeat the first one's numbers.

**Cost.** Revisions and event IDs have 16 digits, and a stored flow is about 20 bytes larger. After a restore, so do audit sequences and
alarm IDs. Uniqueness needs a clock that does not go back across the loss, as the generation of a restored parent already did.

**Tests.** `LostIdentifiersTest`, `ChangeFeedTest.subscriberAtASequenceOfALostLogIsReset`, `FlowMirrorTest`.
