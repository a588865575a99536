# A withheld flow counted among its diversity group's members

**Found by** a model-made tester, on real processes.

**Symptom.** A member of a full group was replaced after the parent's backup. After the restore, the import of the orphans was rejected, since the group had 8 members.

**Cause.** A withheld or invalid request had given up its match, but not its membership. `flow import` counted it too.

**Fix.** Such a request is in no group. A put of it counts as a new member, and its delete removes none.

**Cost.** None. **Test.** `RestoredRequestsTest.withheldFlowIsNoMemberOfItsDiversityGroup`.
