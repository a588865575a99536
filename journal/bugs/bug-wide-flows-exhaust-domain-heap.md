# Flows between LANs exhausted a domain's heap at a fifth of its limit

**Found by** a model-made tester: 15,000 accepted flows between LANs of 8 prefixes, in a domain whose limit was 64,170.

**Symptom.** After about 12,000, the leader exited with `OutOfMemoryError`, and so did each later one. No delete could reach the domain.

**Cause.** Admission counted flows. Such a flow has a classifier for each pair of prefixes, 64 or 128, and by their fields each took about 400 bytes, and as much again while a new leader read the switch.

**Fix.** `FlowWeights` gives each flow a weight from its classifiers and its lists of names. The API's admission, the limit of a source that reports its heap later, the bound of tombstones, the import's check and the gateway's window all use it.
It replaces the separate count of `exclude_domains`, which no domain's limit included. The import's check now also counts the receivers that a row adds to a stored stream.

A weight alone would have left a stuck domain stuck, since its log has the flows. So a classifier compiles its entry on demand, and a comparison with the switch keeps no copy of each entry as a key. The limit of a table read follows the heap.
A domain that 0.5.0 had left unreachable with 15,000 such flows installed all of them 41 s after a restart with this version.

**What failed.** The first weights let a diverse stream with 16 receivers of 41 characters count as 16 flows. A run that filled a default domain with them never settled: a leader had 282 MB live with 30,256 of its 64,848 receivers.
Names now weigh twice as much. Charging only diverse streams for their routes failed too: 64,845 receivers of other streams took 354 MB, and pauses of the collector kept deposing leaders. So every stream pays.
The first run also showed audits busy with hashing, because the first comparison built an entry's deletion at each probe of its set.

**Cost.** A default domain takes about 8,100 such flows, or 32,000 streams of one receiver. A modification that widens a flow can get 409. A few `exclude_domains` are now free.

**Tests.** In `HeapLimitTest`: `classifiersCountAgainstTheLimitOfTheirDomain`, `namesOfEarlierChangesInABatchCountAgainstTheLimit`, `deletedWideFlowsStayWithinTheFlowLimit`. `ScriptedGatewayTest.importCountsTheReceiversThatItAddsToAStoredStream`.
