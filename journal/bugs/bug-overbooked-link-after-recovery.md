# A region's link stayed overbooked after it had lost its disks

**Found by** the simulator's seeds, with losses of disks made frequent: one of 6,000 with three tiers.

**Symptom.** A lying region lost its disks and was released. A link between two of its domains then kept more paths than its capacity, and nothing evicted them.

**Cause.** An inspection during a recovery skips the group's own links, whose ledger may count a flow twice, and the flows that are not surveyed yet.
The inspection after the release fell into the recovery, and none followed it.

**Fix.** An inspection checks those links during a recovery too, since only live, surveyed paths count toward an eviction. The first fix, one more pass at the end of a recovery, let a liar
suspend the check by prolonging the recovery.

**Cost.** A pass every 2 s over the paths of a domain whose link has more reservations than capacity.

**Not shown.** Earlier seeds with this symptom do not replay on the present code, so they may have had other causes.

**Test.** `LiarRecoveryTest.regionWithLostDisksFindsItsOverbookedLinkAfterTheRecovery`.
