# An activation released more than it had reserved

**Found by** a model-made run of 600 new seeds: seed 2323 ended with `reserved_kbps=-999` in a domain.

**Cause.** An activation reserved a first leg with its hold's bandwidth, and released it with the flow's. They differ only while the domain forges its answers, and the error outlasted that.

**Fix.** It releases the hold's bandwidth, at no cost.

**Test.** The seed is in `pinned-seeds.csv`.
