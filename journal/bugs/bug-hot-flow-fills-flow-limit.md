# One flow of a paused domain used up the flow limit of all domains

**Found by** a model-made tester, who changed the port of one flow 40,000 times while its source domain was paused.

**Symptom.** One flow was listed and 37,449 were counted, so a new flow inside another domain got 409.

**Cause.** A change of the match replaces the flow, and the parent kept each replaced one until its source confirmed the removal.

**Fix.** A replaced flow that the present controller created and never sent is removed at once. One that was loaded from the log, or whose source is yet to be surveyed after a loss of state, still waits: the log may lack its commit.

**Cost.** None.

**Test.** `HeapLimitTest.replacementsThatAnAbsentSourceNeverGotDoNotCount`.
