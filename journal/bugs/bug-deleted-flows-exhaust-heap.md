# Deleted flows exhaust a small parent heap

**Found by** a model-made tester, who replaced 16,000 flows under new IDs again and again, with `-Xmx512m`.

**Symptom.** After about 100,000 deletes all four replicas exited with `OutOfMemoryError`. No data was lost.

**Cause.** The reserve of 1 GiB covers 100,000 tombstones, of 3.6 KB each. It is cut to half of a smaller heap, but their number was not.

**Fix.** `RequestEditor` keeps no more tombstones than the flow limit, which follows the heaps of the parent and the gateway.

**Cost.** With a limit below 100,000 flows, a subscriber that missed more deletes than that gets a `reset`.

**Test.** `HeapLimitTest.deletedFlowsStayWithinTheFlowLimit`.
