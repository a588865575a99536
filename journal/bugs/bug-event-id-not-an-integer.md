# An event ID during a copy was not an integer

**Found by** a model-made tester's script, `operator/restore-reuses-event-ids`, which parses the `id` line as releases 0.2.0 and 0.3.0 allow.

**Symptom.** During a copy of all flows, the ID was `17-2148`. A client that parsed it as a number, or sent it as `?after=`, failed. No release had this format.

**Cause.** [An earlier fix](bug-slow-subscriber-reset.md) put the sequence at which the copy began into the ID.

**Fix.** The ID is the event's `sequence` again. The second number is the optional field `copy_sequence` of the event, and an optional query parameter.
The Java client sends it. The CLI and the console read no events. A copy whose last event is older than its start ends with an `id` line without
an event, so that a standard client resumes after a complete copy.

The ID alone is safe during a copy: the gateway resumes only if it has every delete after that ID, and a restore invalidates all earlier IDs.

**Rejected.** Packing both numbers into one below 2^53: each takes 51 bits. A response header: a connection that broke between it and `reset`
would pair the new copy's start with the old copy's position.

**Cost.** A client that sends only the ID gets `reset` if its copy is interrupted at a flow that last changed before a purged delete or a restore.
Release 0.3.0 did so for the delete. It finishes on a connection that lasts for the copy, which the earlier fix's small send buffer allows a slow reader.

**Tests.** In `ReadOverloadTest`: `endsFirstCopyWithIntegerIdThatResumesAfterPurge`, and `resetsResumedFirstCopyAfterPurgeOfLaterDelete`, which now uses the
parameter. `EventStreamTest.resumesFirstCopyOnAnotherGatewayAfterPurgeOfEarlierDelete` is unchanged.
