# A slow Java listener never got all flows

**Found by** a model-made tester, on real processes.

**How it showed.** A listener that needed 100 ms for an event followed 6,000 idle flows from ID 0. It got `reset` every 200 s, after about 2,000 flows.

**Cause.** TCP shows a gateway no progress until the reader has freed about 85 KiB. Below 12 events a second that takes over 30 s, so the gateway ended the stream as unread, and an interrupted copy starts again.

**Fix.** The client reads a copy to its end before it passes the events on. The copy then has an ID, from which the stream resumes.

**Rejected.** Exempting a copy from the 30 s would break the promise that an unread stream ends. Smaller buffers only lower the rate at which it fails, as they did [before](bug-slow-subscriber-reset.md).

**Cost.** The client holds a copy's events in memory, about 200 bytes each, and its listener gets the first one later. Other clients must read that fast themselves.

**Test.** `EventStreamTest.copyDoesNotWaitForTheListener` failed before. `restartsInterruptedCopyOnAnotherGateway` now interrupts the copy with a proxy, since a blocked listener no longer does.
