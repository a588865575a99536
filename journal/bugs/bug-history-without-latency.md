# A flow's history showed a path of 0.00 ms after a restore

- **Found by** a model tester.
- **Cause:** an adopted path gets its history entry before an inspection has supplied its latency.
- **Fix:** the inspection's entry also fills in the earlier ones. Until then the path still shows 0.
- **Test:** `FlowHistoryTest.adoptedPathGetsItsLatency`.
