# Open vSwitch kept dropping packets after a repair of its table

**Found by** a model-made tester, on Open vSwitch 3.1.0.

**Symptom.** Table 0 of a transit switch was emptied under traffic, and the audit repaired it 3 s later. Some routes then delivered nothing for as long as their traffic lasted, and honest domains became suspect. The tables were right.

**Cause.** The datapath's cache still had `actions:drop` for those labels. The empty table turns the existing cache entries into drops, and adds a wider one that overlaps them. The repair must then modify the narrow ones,
and the modification evidently reaches the wide one, which is deleted next. Traffic keeps the narrow ones from expiring. We inferred that from the cache's contents, and did not read it in the source.
Any entry that returns while its packets keep arriving could meet this, also after a delete and a put.

**Fix.** The setup, the example and the lab turn megaflows off, so that no two cache entries overlap.

**Rejected.** OpenFlow has no message that clears the cache. A controller could first write an entry that forces exact masks, but would have to wait for the revalidation before every such write, on any switch.

**Cost.** Each new header, such as a new TCP connection's, takes one lookup in the tables and a cache entry. That was not measured. A host or neighbour could already force both by varying a label.
The daemon forgets the setting, so systemd repeats it, and `switch check` cannot read it.

**Test.** `SwitchSetupIT.cacheDropsNothingAfterAnEntryReturns`.
