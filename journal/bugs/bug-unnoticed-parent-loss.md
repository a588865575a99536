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

**Second attempt, which is in place** (`ForeignRules`). It logs the past instead of inferring it. A top group whose log begins empty records, for each child, that it has had no session.
The first session reduces that to the ports and endpoints that the child has not read. A port leaves the record before a hop is sent for it, and an endpoint when a flow that was sent for it is deleted.
A child that has lost state, and lists a hop or an unknown flow there, raises `parent_state_lost` and waits for a restore. So no rule of an intact log can cause the wait, and a new flow does not end it.

With old disks, a path version above the log's last one counts as a rejection among the witnesses. It is no more than that, since one domain can make its region list such a version.

**Two limits of it, since fixed.**

- With old disks everywhere, later flows that were all local were removed, since a child issues their versions. An adopted flow that the log does not know now counts as a rejection too.
  A flow with a real key does not, since it may come from a region's old log. Test: `laterLocalFlowStaysWhenEveryGroupHasOldDisks`. The [fix for late switches](bug-old-disks-behind-disconnected-switches.md) has the cost.
- With empty disks, an endpoint's flows were removed if another flow was put there and deleted while its switch was absent. The endpoint left the record at the request of the delete.
  It now leaves when the delete ends, which needs the switch. Test: `deleteOfANewFlowRemovesNoRuleOfALateSwitch`.

**Cost of the second attempt.** A new deployment on switches with an earlier one's flows waits for a restore. A domain that lies at its first contact with a new deployment can make its region wait so (`falseFlowInTheFirstHelloDoesNotBlockTheRegion` is expected to fail).
A region that has not read all its domains at its first session connects again for each. `ChildRecord` has a new field, and a store without it behaves as before.

**Cost.** After a new generation, a child that has lost state connects a second time. With only two children, a lying one can keep the other waiting in that case until a restore.

**Tests.** `UnnoticedLossTest` and `RestoredParentTest.backupTakesOverTheFlowsAfterEveryGroupHasLostItsDisks`.

What this left open was closed by [one rule for lost state](../orphans.md), which replaced the mechanisms above.
