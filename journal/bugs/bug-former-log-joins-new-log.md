# A former log was joined to a group's new one

**Found by** a model-made tester, on real processes.

**Symptom.** A site with all replicas of a domain was lost, and `site recover` started them empty. Later, `replica replace --installer` moved one back to its former host, which still had its `data/`.
The replica became `ready` with a mixed store, failed in each term that it led, and the domain stayed unreachable.

**Cause.** Raft takes two entries with one term and index for equal, and both logs had begun at term 1. Only a restore and a forced recovery skipped the terms that a lost disk may have used.

**Fix.** A domain's candidate with an empty log stands in the term that the clock gives, in microseconds but rounded to a second. A former log then contradicts the leader's, and its replica discards it, as after a forced recovery.
The skip is at the election, and rounded, because replicas that skip at different times would depose the first leader.
`install-over-ssh` also renames the `data/` that a stopped process with another certificate has left.

**Cost.** A new domain's terms have 16 digits. A log that an earlier release began keeps its low terms.

**Open.** A region has only the installer's protection. Its controller reads a high term as a restore from a backup, so every first start would be a recovery.
Exempting an empty store from that changes how its domains detect a loss, which was not attempted. A random ID for each log would cover both tiers, and needs a new stored format.

**Tests.** `FormerLogTest.domainDiscardsAFormerLog`. `newLogOfARegionRepeatsNoTerm` is expected to fail.

**A regression, fixed.** The installer first renamed `data/` itself, which fails for a mount point, and displaces a link. A model-made tester found that. It now moves the contents.
