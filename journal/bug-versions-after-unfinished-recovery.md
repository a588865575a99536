# A region reused path versions after losing its disks twice

**Found by** the simulator: seed 21549646 at f23308d7, where a version changed its leg.

**Cause.** The old disks were from the region's first recovery. Children accept any log during a recovery, so nothing showed the second loss, and the region
issued the same versions and labels again.

**Fix.** Every leader that starts in a recovery skips keys and labels again.

**Cost.** None that matters: each such election uses up about 2^37 of the 2^58 versions.

**Test.** `RegionRecoveryTest.disksFromAnUnfinishedRecoveryReuseNoPathVersion`.
