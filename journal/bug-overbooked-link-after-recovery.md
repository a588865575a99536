# A region's link stayed overbooked after it had lost its disks

**Found by** the simulator's seeds, with losses of disks made frequent: one of 6,000 with three tiers.

**Symptom.** A lying region lost its disks and was released. A link between two of its domains then kept more paths than its capacity, and nothing evicted them.

**Cause.** An inspection during a recovery skips the group's own links, whose ledger may count a flow twice, and the flows that are not surveyed yet.
The inspection after the release fell into the recovery, and none followed it.

**Fix.** The end of a recovery schedules an inspection of all paths. A region's inspection makes its parent inspect too.

**Cost.** One more pass, 2 s after each recovery.

**Not shown.** Earlier seeds with this symptom do not replay on the present code, so they may have had other causes.

**Test.** `LiarRecoveryTest.regionWithLostDisksFindsItsOverbookedLinkAfterTheRecovery`.
