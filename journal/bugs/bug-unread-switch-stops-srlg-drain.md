# A disconnected switch stopped the drain of a shared SRLG

**Found by** a model-made tester, in one run on real processes. With the disks kept, the run passed.

**How it showed.** A domain restarted with empty disks while one of its switches was disconnected. A new flow took an interior link of a shared SRLG, which was then drained.
After 27 s the flow was still on that link, although another path worked. The drain showed `draining`, with the domain unconfirmed, and no moving or blocked flow.

**Cause.** While any switch is ahead of the log, `InteriorDrains.addDrainedLegs` omits the SRLG's whole `SrlgLegs`, so as not to confirm the drain. The parent therefore does not receive the known legs either.

**It was a regression** from the fix for [untraced paths](bug-untraced-path-shows-drained.md). On an earlier build, the tester's script passed in its one run.
The test passes on the commit before that fix, and fails once the change to `InteriorDrains` alone is applied.
Without that change, an SRLG that carries an untraced flow shows `drained`.

**Fix.** The domain reports the known legs with `SrlgLegs.is_incomplete`. The parent moves their flows, and keeps the domain unconfirmed. It costs that one field.

**Test.** `UntracedPathTest.knownFlowLeavesADrainedSharedSrlgBesideAnUnreadSwitch`.
