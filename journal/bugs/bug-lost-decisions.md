# Lost disks lost acknowledged drains, quarantines and releases

**Found by** a model-made review of the simulator's seeds, which saved new backups after each release to avoid the case.

**How it showed.** A domain with old or empty disks placed new paths on a drained element, or kept an ended drain. A region also lost, or
brought back, quarantines. A model-made tester's history showed a related fault: with three tiers, `GET /v1/domains` contradicted an acknowledged
quarantine or release 29 times.

**Cause.** Each decision had one copy, in the group that applied it. The top group deleted a quarantine on delivery, and showed only
the region's last report, which is up to 500 ms old.

**Fix.** Every group from the top down logs the latest `Decision` about each subject, and sends all at the start of each session. A child
applies those with a higher revision than its own. An interior drain is AES-GCM ciphertext under a key from the domain's `leg_id_key`, which is in its inventory
file and unknown to the parent. A gateway passes the parent's latest revision with each read, so a domain that lacks it gives no answer instead of a wrong one.
The overview applies a decision that the region has not reported yet.

A child lists its decisions in its Hello, and the parent adopts those that concern only that child. This covers the drains and quarantines of release
0.3.0, and a restored parent. A region that adopts one after its own Hello opens a new session; the first version did not, and a model-made tester lost such a drain. The same tester found that
a region ignored the drain of a link that was out of its inventory. A liar can thus store at most 1 MiB, and no revision from the future.

**Rejected.** An alarm that asks the operator to repeat the drains, which recovers nothing. A new key file, which would need an upgrade step, and would
be no stronger than the 64-bit key that already hides the legs.

**Cost.** One record for each element that was ever drained, in each tier, sent in both directions when a session opens.

**A local repair over a lost drain.** A domain that knows its disks to be old or empty repairs no local flow until its parent has supplied the requests and the drains. But a drain was logged outside the batches,
so no switch's generation showed it until the next batch had spread, 1 to 2 s later in the simulator. Disks from just before the drain then passed as current. A drain now starts a batch, which gives every switch its generation.
That costs one role request for each switch, and with such disks a local repair waits for the parent, as after any other loss.

**Tests.** `LostDecisionsTest`, `InteriorDrainOrderTest`. The random scenarios no longer save backups after a release.
