# After a restore, two members of a diversity group share an SRLG (open)

**Found by** a model-made tester, on real processes.

**Symptom.** After the backup, one member was deleted, and another moved into its SRLG. After the restore, both were `installed` in that SRLG.

**Cause.** The first was placed at once. An adopted path has no SRLGs until its inspection, and a member that is not adopted yet still has the backup's path.

**Not applied yet.** A member that needs paths can wait until those of the others are adopted and inspected. That change passed the test, the tester's case and 900 seeds.
It refuses the member as `domain_unavailable` while another member's child is absent.

**Test.** `UntracedPathTest.restoredMemberAvoidsTheLaterPathOfAnother`, which is expected to fail.
