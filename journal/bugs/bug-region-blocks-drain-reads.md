# A silent region failed the reads of other drains

**Found by** a model-made tester, on real processes.

**Symptom.** A region kept its session and answered no query. While three of its drains were polled, reads of a drain in another region got 503 after 5 s.

**Cause.** A gateway sent one read of a drain at a time, and each one in that region took the parent's whole timeout of 2.5 s.

**Fix.** A gateway has one queue for each set of regions that the parent asks: none, one, or all for a shared SRLG.

**Cost.** With regions, a gateway can have one scan for each queue at the parent.

**Test.** `ReadOverloadTest.silentRegionDelaysNoReadOfAnotherDrain`.
