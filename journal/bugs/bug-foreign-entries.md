# One foreign entry disabled a switch, or dropped packets for good

**Found by** a model-made tester, on Open vSwitch.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A restarted switch with one `resubmit` action was disconnected at each read, and never got its rules. | The adoption decoded every entry, and the decoder's error closed the connection. | An entry that cannot be decoded is not adopted, and the synchronization removes it. |
| An entry that matches `packet_type` could not be deleted, and its switch stayed unavailable. | The deletion sorted the fields by number, and so put a prerequisite last. | A match with an unknown field keeps the switch's order. |
| A drop entry in table 2 stayed, with no alarm, while another switch was off. | Every entry with `mpls_bos=0` counted as a previous leader's segment, which stays until all switches are synchronized. | Only a segment's exact match and priority count. Such an entry can shadow no other. |
| Bursts of changes, 1 s apart, delayed a repair to 55 s. | Each quiet tick restarted the 10 s for which audits yield. | Three quiet ticks earn one tick of yielding, up to 10 s. |

**Cost.** A second large reroute within 30 s may share the switches with an audit.

**Tests.** `RuleDecodingTest.ignoresEntriesWithUnknownActions`; `TableAuditTest.deletionKeepsOrderOfUnknownFields`, `deletesForeignLabelEntryWhileAnotherSwitchIsOff` and
`yieldsOnlyBrieflyToBurstsOfChanges`.
