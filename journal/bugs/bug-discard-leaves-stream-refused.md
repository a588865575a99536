# With regions, a discard leaves a stream refused for good

**Found by** a model-made tester, on real processes.

**How it showed.** A stream's only receiver had moved to another region since the backup. After the restore and a discard, the stream stayed `refused`.

**Cause.** The match of such a stream does not name its receiver. The region gave the orphan's flow the stored key, and kept its destination, so it never routed the flow.

**Fix.** `InheritedFlows.tryChangeKey` keeps a flow only if its destination is the same.

**Cost.** None.

**Test.** `RestoredStreamTest.discardMovesAStreamToItsStoredDestination`. The tester's script passes.
