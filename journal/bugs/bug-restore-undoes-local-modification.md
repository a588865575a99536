# A restore undoes a local flow's later modification without a sign

**Found by** a model-made reading of the project's records, and shown in the simulator.

**How it showed.** A flow inside one domain got a new path for a later request with the same bandwidth and priority. The domain lost its disks, and the parent was restored. The flow was placed again for the backup's request, and no orphan was listed.

**Cause.** A domain's path versions have no order, so only the entry's form counted as evidence. An intact log must not refuse a flow that its domain has merely repaired.

**Fix.** The counters record that a recovery began with a restore. Every unknown version then counts as later, as it does for a flow between domains.

**Cost.** If its domain has lost its disks too, a local flow that was repaired since the backup needs a put or a discard.

**Test.** `RestoredRequestsTest.laterPathOfALocalFlowIsAnOrphanAfterItsDomainHasLostState`.
