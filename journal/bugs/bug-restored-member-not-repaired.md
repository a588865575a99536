# After a restore, an absent domain stopped the repair of another member of a diversity group

**Found by** a model-made tester, on real processes.

**Symptom.** The parent was restored while one member's source domain was down. Another member's link was then cut, and it delivered nothing until that domain returned, although a parallel link was free.

**Cause.** The [wait for the other members' paths](bug-restore-places-members-together.md) also held a member without a working path. It was a regression of 592e90a0.

**Fix.** Such a member is placed beside the paths that the log has. Its new paths are logged as noncompliant, so it forwards and stays `refused` as `domain_unavailable`. It is placed again once the others' paths are known.

**Cost.** One more update of that member.

**Limits.** A pinned member, and one that has never had a path, still wait. A failover during the repair forgets that its paths are provisional, so both members stay `installed` in one SRLG.
The pinned member does not even return to its own repaired link. These tests are expected to fail: `pinnedMemberGetsAPathWhileTheSourceOfAnotherIsAbsent`,
`newMemberGetsAPathWhileTheSourceOfAnotherIsAbsent` and `memberLeavesASharedSrlgAfterAFailoverDuringItsRepair`.

**Test.** `UntracedPathTest.memberIsRepairedWhileTheSourceOfAnotherIsAbsent`.

The remaining cases are fixed in 0.5.0: see [Provisional paths](../provisional-paths.md).
