# After a region's loss of disks, an absent domain blocked every member of a diversity group

**Found by** the simulator's seeds, with three tiers and losses of disks made frequent.

**Symptom.** While one domain of the recovering region stayed away or lied, no member was placed or repaired there, although no member crossed that domain.

**Cause.** A lost prefix of another member would pass for a first leg, so the region deferred every such request until it had read all its domains.

**Fix.** It defers a request only for a leg that it does not know, unless it has adopted all flows of that leg's source domain. It has no cost.

**Test.** `UntracedPathTest.memberIsRepairedBesideAnAbsentDomainOfARegionWithoutDisks`.
