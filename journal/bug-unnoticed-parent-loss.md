# A top group with old disks removed rules from children that could not tell

**Found by** a model-made review.

**How it showed.** The top group and one domain restarted with old or empty disks. The other children rejected the group, but that domain obeyed it, and its
flows and hops were removed. The same happened in the transit domains of a flow whose commit was the only lost write.

**Cause.** Each child judged the log alone. One that has lost state has no position to compare, and a transit domain's position precedes the commit.

**Fix.** `LogWitnesses` keeps a child that has lost state waiting until intact children accept the log, at least as many as reject it. The top group defers
reductions of hops to the end of its warm-up, as regions did, and then spares the labels whose hops begin at a rejecting child, until that child accepts the log. Without that end, the seeds found a leaked hop beside a released liar.

**Rejected.** Stopping at any rejection, which would let one liar block every other domain.

**Every group with empty disks.** A child that has adopted rules, none of which the top group's log can have sent, now waits for a restore too. Its word blocks only itself.
A new deployment on switches with an earlier one's rules looks the same, so it now needs the restore of an empty backup.

**Limit.** If every group returns with old disks of a network that had flows, no child has a later position, and the later flows are removed as by a restore.

**Cost.** After a new generation, a child that has lost state connects a second time. With only two children, a lying one can keep the other waiting in that case until a restore.

**Test.** `UnnoticedLossTest`.
