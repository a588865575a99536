# A flow took the capacity of a hop that a silent switch still had

**Found by** an existing simulator test, when the [hold-off](bug-repaired-path-shut.md) made a hop's removal and a new flow's request arrive together.

**How it showed.** A boundary link carried 2,000 of 1,000 kbit/s.

**Cause.** A removed hop whose switch does not answer becomes a stale path, which keeps its capacity. That happened when its batch was confirmed, but a new flow's move waits only for the batch's early changes.

**Fix.** It becomes a stale path when the early changes are confirmed. That costs nothing.

**Test.** `UnconfirmedChangeTest.shutHopKeepsItsCapacityUntilItsSwitchConfirms`, with a request 5 ms after the cut.
