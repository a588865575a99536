# An access port's queues dropped urgent frames and permitted bursts

**Found by** a model-made tester, on Open vSwitch with the documented queues of 2 MB.

**Symptoms.** A flow of priority 0 that offered 120 Mbit/s to a port of 100 Mbit/s made GOOSE and a flow of priority 7 lose 15%. And 400 flows that reserved 40% of that port lost 15 to 26% of their simultaneous, permitted bursts.

**Causes.** A full `bfifo` returns an error to the sender, and Open vSwitch then drops the rest of its batch. The 2 MB were chosen to fit the daemon's socket, without regard to the bursts.

**Fix.** The queues are `pfifo_head_drop`, which drops its oldest frame and returns no error. That counts frames, so each holds 0.5 s of the line rate in frames of 64 bytes, and at most 50,000, or fewer jumbo frames. `switch check` requires both.

**Cost.** The socket is charged about 2.3 kB for a full-size frame. By that figure, its 512 MiB hold four full queues instead of 20. An overloaded queue delays full-size frames by up to 12 s.

**A mistake.** The first size was for frames of 128 bytes. A second model-made tester lost 13% of permitted bursts of 64 bytes at a port of 10 Mbit/s, which the 2 MB had held.

**What remains.** A faster port's flows may burst more short frames than that. A limit in bytes and one in frames together would hold them, but no FIFO has both. Admission for access ports would keep the queues from filling, and is a new reason to refuse flows.
A link keeps its `bfifo`, which admission and the meters keep from filling.

**Tests.** `OvsQueuesIT.fullAccessQueueDropsNoFrameOfAnotherQueue`, `SwitchSetupIT.accessQueuesAreThoseThatTheCheckRequires`, `AccessBufferTest`. No test has a physical port, so none runs `switch check` on these queues.
