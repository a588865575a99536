# A region reused path versions after losing its disks twice

**Found by** the simulator: seed 21549646 at f23308d7, where a version changed its leg.

**Cause.** The old disks were from the region's first recovery. Children accept any log during a recovery, so nothing showed the second loss, and the region
issued the same versions and labels again.

**Fix.** Every leader that starts in a recovery skips keys and labels again.

**Cost.** None that matters: each such election uses up about 2^37 of the 2^58 versions.

**The other seeds of that sweep** overbooked a link inside a region. In 21544384 a lying region had admitted the flow, and the inspection after its release evicted nothing. In 21546195 a
region had not adopted a flow's paths after it and the source domain lost their disks. Neither is traced to its root. No link was overbooked in 900 three-tier seeds of the present
code with frequent losses of disks, and two scripted attempts to make a region confirm an obsolete status failed.

**Test.** `RegionRecoveryTest.disksFromAnUnfinishedRecoveryReuseNoPathVersion`.
