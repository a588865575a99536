# After a restore, a drain moved a member of a diversity group onto another member's link

**Found by** a model-made tester, on real processes.

**Symptom.** One member was rerouted after the backup, and its source domain was down at the restore. A drain or a reoptimization then moved another member onto its link, and both stayed `installed`.

**Cause.** A move skipped the [wait for the other members' paths](bug-restore-places-members-together.md), and avoided only the backup's. By reading, so did the search that leaves a lossy or slow path.

**Fix.** Such a member is not movable. If all its paths are impaired, it gets a [provisional repair](bug-restored-member-not-repaired.md).

**Cost.** The drain stays `draining` until the absent domain returns, and a reoptimization skips the member.

**Test.** `UntracedPathTest.drainMovesNoMemberOntoTheUnknownPathOfAnother`. The impaired case has none.
