# A region stayed unread beside an orphan

**Found by** a model-made tester, on real processes.

**Symptom.** The parent was restored, and a region had old or empty disks. While a later flow between two of its domains was an orphan, `unread_domains` listed the region, and `orphan list` warned of further orphans.

**Cause.** A region reports as unread each port at which it retains a hop that its known paths do not explain, since its Hello may lack that hop of its parent. It counted the hops of its own routes too, which no Hello lists.

**Fix.** Only hops with a label of a higher tier count. The survey lists the flows of the others, and an unread switch is reported by its own ports and endpoints.

**Cost.** None.

**Test.** `OrphanTest.regionWithAnOrphanBetweenItsDomainsIsRead`. Both cases failed without the fix.
