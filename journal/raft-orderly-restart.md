# An orderly restart while a Raft peer is lost

A restarted replica needed all its peers to bound what its disk might have forgotten. With one lost, restarting a second stopped the group
until an operator forced recovery. `OrderlyRestartTest` had no leader for its whole 30 s without the change.

| Option | Verdict |
| --- | --- |
| A clean-shutdown marker on the disk | A copy of that disk has the marker too. |
| Both peers record the last position | Unsafe. R stops, returns through B while A is cut off, and commits with B. Then B dies, and R returns with its old disk. A vouches, and those commits are lost. |
| One peer records it, for the next incarnation only | Chosen. Every unforced recovery calls that peer, so it knows when the record is spent. |

If the holder dies while the replica is down, or both survivors stop together, the group still waits: no live process can then tell a
current disk from an old one. On separate machines, with one powered off, all 8 groups had a leader again 13 s after the second
machine's processes were launched, of which their JVMs took 11 to 12 s to start.
