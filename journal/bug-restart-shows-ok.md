# A restarted parent briefly shows a flow into an absent domain as `ok` (open)

**Found by** a model-made tester, on real processes.

**Symptom.** The flow delivered nothing, and showed `ok` for 1.1 to 1.4 s after a restart of the parent, or for 0.5 s after that of a region.

**Cause,** by reading. A child counts as silent only after the grace period, and `FindingTracker.restoreFindings` restores only down access ports.

**No fix was tried.** It would keep a restored `path_unverified` until the route's domains have reported, without [a scan for each Hello](bug-unreachable-destination-shows-ok.md).

**Test.** `RestoredHealthTest`, which is expected to fail.
