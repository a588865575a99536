# After a restore, two members of a diversity group shared an SRLG

**Found by** a model-made tester, on real processes.

**Symptom.** After the backup, one member was deleted, and another moved into its SRLG. After the restore, both were `installed` in that SRLG.

**Cause.** The first was placed at once. An adopted path has no SRLGs until its inspection, and a member that is not adopted yet still has the backup's path.

**Fix.** A member that needs paths waits until those of the others are adopted and inspected.

**Cost.** While another member's child is absent, it is refused as `domain_unavailable`, but [still repaired](bug-restored-member-not-repaired.md).

**Limits.** The wait for an inspection is not logged. [Moves](bug-restored-member-moves-onto-other.md) did not observe it at first.

**Test.** `UntracedPathTest.restoredMemberAvoidsTheLaterPathOfAnother`.
