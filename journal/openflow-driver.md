# The OpenFlow driver

## Problem

One driver must run unchanged on Open vSwitch, on the software switch and in the simulator; never break a rule in use
when the leader changes; and be cheap enough for a storm of about 300,000 messages and for five counter polls a second
over 170,000 meters, on a machine that runs 120 domain JVMs.

## Pipeline choices

| Question | Rejected | Chosen |
| --- | --- | --- |
| Counting after the meter | The flow entry's counter, which counts before the meter. A second entry in a later table, which doubles the entries. | The meter's own statistics: packets in, less packets dropped. One multipart request, 56 bytes per meter. |
| Counting at the exit | Flow statistics: a second multipart request, and on Open vSwitch up to 500 ms stale. | A meter whose rate no port reaches, in an exit table whose default entry only outputs. |
| Limiting probes | One meter at the punt entry: a lying upstream domain could exhaust it and fail other routes' probes. | A packet meter per boundary port. A flood is cut to that rate at its first honest port. |
| ARP without a controller | Copying the requested address into the reply needs a Nicira extension. | One gateway address for all hosts, so that the reply consists of constants. |
| A follower's role | Staying in the equal role, in which a bug could write. The slave role with the follower's term, which would fence the leader. | Read the switch's generation ID, and request the slave role with it. |

Synchronizing each switch on its own after a failover is wrong: the log can be ahead of the switches, so an ingress
entry could precede its segments on another switch. `Takeover` orders it across switches.

## Encoding

The first version built every message as an openflowj object. A profile of `wolders` (4 s of steady state, all domain
leaders together) showed 4.1 CPU seconds in the I/O threads, of which 0.55 decoded messages, nearly all of them meter
statistics. In 4 s of a storm, 0.75 built flow-mods and 0.4 encoded them. Domain JVMs on a shared machine run only C1,
which does not remove openflowj's interface calls.

Entries and meters are now kept as the bytes of the message that adds them. That one form serves for sending, for
detecting a change and for comparing with a table read. The tests decode each message with openflowj and require the
same bytes back.

Microseconds of thread CPU time per message, from `putIngress` and its siblings to the send buffer. Each figure is the
40th batch of 7,500 mixed messages, under C1, in alternating runs on a loaded 32-core VM:

| Version | Three runs | Allocation |
| --- | --- | --- |
| openflowj objects | 2.2, 2.8, 3.8; and 2.2, 4.2, 2.1 | 1,210 B |
| bytes, each field written by a loop | 1.8, 2.0, 1.7 | 608 B |
| bytes, no loops | 1.4, 1.8, 0.7 | 608 B |

I expected a factor of ten and got about two. Encoding was never most of the I/O threads' time either: in the storm,
2.3 of the 2.8 s spent writing went to TLS, Netty and the system call, once per switch and flush. Fewer flushes matter
more than cheaper messages.

In the steady state of `wolders`, the domains' I/O threads went from 3.1 to 1.2 cores between two single profiles. That
includes the rarer echoes below and unrelated changes to the transport, so it is not this change's gain alone.

## Silent switches

The first rule called a switch unavailable when it was 1 s behind another one, or 5 s late in all, with an echo every
2 s. On an overloaded machine it fired for healthy switches, and domains routed around them. Now a switch must be 3 s
behind another, which is asked for an echo only then; a delay common to all never counts. Idle echoes went to 10 s
(30 s on followers) and ticks from 100 to 500 ms. The cost: a switch that hangs with its connection open delays its
domain's confirmations by 3 to 4 s. [A narrower rule](bugs/bug-hung-switch-delays-reroute.md) has since shortened that.

## Open vSwitch in the lab

- Two userspace datapaths cannot share a network namespace, so each domain has one, and a relay carries the TLS
  connections to the controllers. Unnamed namespaces need no clean-up, even after SIGKILL.
- The differential test passed on its first run with frames. Its only failure was the test's own: a bridge closes a
  connection that sends no hello within a second.
- `small` lost 36 packets in a reroute although every table was right. `ss` showed exactly those drops on two of the
  daemon's packet sockets: the kernel's default buffer holds about 270 packets, and the daemon's one thread also handles
  the flow-mods. Open vSwitch has no setting for it and the sysctl is host-wide, so the lab enlarges its own children's
  sockets.
- With the larger buffers and a load average of 200, a daemon fell behind for seconds instead, and BFD took healthy links
  down. Each daemon needs a core of its own.
- Running the daemons at niceness -10, as Open vSwitch's start-up script does, starved the controllers on 4 cores: probes
  alone keep a daemon busy, and 4 of 1,500 flows were installed. At niceness 0 on the same cores, 1,496 were in the end.
  The lab now raises the priority only with two cores per domain.
- Writing the evidence and stopping took 66 s, because the kernel sleeps to close each packet socket. Closing them
  concurrently made it 13 s.
