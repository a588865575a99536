# A slow subscriber was reset again and again

**Found by** a model-made tester, on real processes.

**Symptom.** A Java client that handled 100 events a second copied 24,000 flows from event 0. It got `reset` after 19,456 of them, each time.

**Causes.** Linux reports a full socket as writable only once a third of its send buffer is free. With 4 MiB, that took over 30 s,
so the gateway ended the stream as unread. The client then resumed with the sequence of an old flow, which was below that of a purged delete.
Only the ended connection knew that the copy had begun after that delete, so any reconnect during a copy got `reset`.

**Fix.** A stream's send buffer is 128 KiB, and a write has 128 events instead of 1,024. During a copy, an event's ID also has the sequence
at which the copy began, as in `17-2148`, and the gateway checks that one. The Java client resumes with the ID.

**Cost.** An event ID is no longer always a number. A client that resumes with `sequence` works as before.
A stream sends at most its buffer in each round trip; its rate on a long link was not measured.

**Later change.** That ID broke clients, so the second number [has moved to a field](bug-event-id-not-an-integer.md).

**Remaining limit.** A copy is still reset if a flow that was deleted after its start is purged before the copy has reached that delete, which takes 10 minutes.

**Tests.** `EventStreamTest.resumesFirstCopyOnAnotherGatewayAfterPurgeOfEarlierDelete`, and in `ReadOverloadTest`,
`resetsResumedFirstCopyAfterPurgeOfLaterDelete` and `queuesNoBacklogForStreamAndKeepsItsFirstPassThroughPurge`, which bounds the buffered events.
