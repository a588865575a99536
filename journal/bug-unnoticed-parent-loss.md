# A top group with old disks removed rules from children that could not tell

**Found by** a model-made review.

**How it showed.** The top group and one domain restarted with old or empty disks. The other children rejected the group, but that domain obeyed it, and its
flows and hops were removed. The same happened in the transit domains of a flow whose commit was the only lost write.

**Cause.** Each child judged the log alone. One that has lost state has no position to compare, and a transit domain's position precedes the commit.

**Fix.** `LogWitnesses` keeps a child that has lost state waiting until intact children accept the log, at least as many as reject it. The top group defers
reductions of hops to the end of its warm-up, as regions did, and then spares the labels whose hops begin at a rejecting child, until that child accepts the log. Without that end, the seeds found a leaked hop beside a released liar.

**Rejected.** Stopping at any rejection, which would let one liar block every other domain.

**Failed attempt, for every group with empty disks** (833cba49). A child that had adopted rules, none of which the top group's log seemed to have sent, waited for a restore too.
In 1 of 2,000 three-tier seeds (97101187 at b283396e), one region with old disks then waited for ever under an intact parent. `hasSentNoRule` infers the log's
past from its present routes and labels, which is the likely mistake. A new deployment on switches with an earlier one's rules also waited.
A model-made tester showed that it was incomplete too: one new flow from a domain that returns late made that domain lose its other flows. It is undone.

**Limit.** If every group returns with empty or old disks, no child has a later position, and the later flows are removed as by a restore.

**Cost.** After a new generation, a child that has lost state connects a second time. With only two children, a lying one can keep the other waiting in that case until a restore.

**Test.** `UnnoticedLossTest`.
