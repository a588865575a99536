# A resumed copy omits flows after the parent returns with old disks

This describes release 0.4.0. [Credentials and copies](../credentials-and-copies.md) has the later fix.

**Open.** **Found by** a model-made tester, on real processes. [Making the event ID an integer again](bug-event-id-not-an-integer.md) brought it back.

**How it showed.** The parent's disks were copied, and 20 of 100 flows were then modified. A client's copy of all flows was interrupted after 40 events, and the parent started from the copied disks.
The client resumed with `Last-Event-ID` alone, got no `reset`, and ended with 80 flows. With `copy_sequence`, as the Java client sends it, it got `reset` and all 100. A restore resets every client.

**Cause.** The copy had skipped the 20 flows, whose latest events were later. On the old disks their sequences are below the client's ID, which is in no gap.

**Why no fix was made.** No code was tried. A client that read the same 40th event before the 20 changes has those flows, and sends the same request to the same state. The gateway cannot tell the two apart.
Nor can a leader tell old disks from an ordinary restart when it starts to serve. So a fix must reset every such client after each failover, or put a second number in the ID, which broke the clients of both releases.
Resetting all clients once a child rejects the log would miss those that resume before that, and let one lying child reset them.

**Test.** `FlowMirrorTest.copyThatResumesWithOnlyItsIdMissesNoFlowOfOldDisks` is expected to fail. It shows the gateway's decision, not the whole stream.
