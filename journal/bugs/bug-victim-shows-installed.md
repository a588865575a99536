# A preempted flow showed `installed` while its path was being withdrawn

**Found by** the trace of seed 940026127 of the profile `PREEMPTION` with three tiers. The flow showed `installed` for 0.8 s without an entry.

**Cause.** Its trial ended before the source had confirmed the withdrawal. The parent still had the path, and so took the flow for compliant.

**Fix.** A preempted flow is not compliant while it awaits its source.

**Cost.** None measured.

**Test.** `PreemptionTest.victimOfAnEndedTrialIsNotInstalledWhileItsWithdrawalIsUnderWay` failed without the fix.

**The seed itself** failed for another reason. The other direction's source lost its disks, and so kept its entry. The checker took the later replacement of that entry, on the same links, for the move of a bystander. It is unchanged.
