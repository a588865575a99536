# Leadership that follows reachability

A leader that lost only its switches or its parent kept its Raft quorum. With the lab's `isolate` and `from` on 8 domains and 1,500 flows,
a fiber cut during a 13 s partition had a reroute p99 of 18.9 s (switches) and 19.0 s (parent), on a busy 32-core machine.

## Options

Only the last was built. The others were rejected by argument.

| Option | Verdict |
| --- | --- |
| Step down when connections close | They close after 2 s (parent) or 20 s (switches). With the parent down, every domain would elect for ever. |
| Step down on silence | A slow switch host is silent too, and the election may return the same replica. |
| Every replica pings every switch | 12,000 switches, 3 replicas and 4 pings a second are 144,000 echoes a second. |
| Read retransmissions from `TCP_INFO` | Separates slow from unreachable, but not through any proxy. |
| The leader pings one switch a tick, and surveys the followers | 10 echoes a second for each domain. A slow peer fails the followers' pings too. |

The score is one number, because "better in some respect" cycles between a replica with the switches and one with the parent.
[The last section](#on-eight-machines) has the times on separate machines.

## What went wrong

- The first version counted the start of a term as a loss. Each of two lab starts then had a needless handover, because a follower had
  finished one TLS handshake and the leader none. A new leader now hurries only if it has lost connections that it once had.
- A side that throttles its peer reads no pings, and would look cut off. It sends a heartbeat every 100 ms while its reads are paused.
- Any received message counts as an answer, so that a neighbour's flood of packet-ins cannot depose a leader by delaying echo replies.
  The price showed on real machines: with loss only towards the switches, the slowest of four handovers took 2.65 s.
  Now only a switch's replies count, or 20 asynchronous messages: 15 such handovers took 0.75 to 0.91 s. The two series used different machines.
- In 2 of 33 handovers between machines, the former leader won the next term, which cost a second. It had become a follower without a live leader,
  and had the lowest ID. It now counts its successor as the live leader; 0 of 42 then repeated. The first test of this passed without the fix,
  because it delayed the reply to the handover as much as the request for a vote.

## On eight machines

Measured with a build of 0.3.0 on eight virtual machines: each parent replica on 2 cores, the software switches on 4, and one replica of each of 8 domains on each of
three machines with 4 cores, with 1,500 flows and 40 changes a second. One of those three was cut off for 4 s at a time. Times run from the last
datagram that crossed the partition.

| Lost traffic | Handovers | Successor elected | Its controller built, at worst |
| --- | --- | --- | --- |
| With the switches | 6 | 0.76 to 0.84 s | 0.91 s |
| With the parent | 5 | 0.84 to 0.98 s | 1.04 s |
| Only towards the switches | 15 | 0.75 to 0.91 s | 1.56 s |
| Only towards the parent | 16 | 1.05 to 1.35 s | 1.68 s |

A loss only towards the parent takes longer, because any message that still arrives from it counts as an answer. From a switch, only a reply
or 20 asynchronous messages do.
