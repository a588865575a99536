# The Raft library

**Problem.** A reroute waits for four commits in turn. The reference workload runs 123 replicas on one saturated
machine, and the small one 27 on two cores. A replica may return with an old, empty or corrupt disk.

**Decision.** Apache Ratis 3.3.1 keeps the log, the votes and the commit rule. Its transport, log appender and timers are
replaced. An earlier survey had found no TLS in SOFAJRaft and no failover under a second in MicroRaft; they were not
measured again.

All numbers are from a 32-vCPU virtual machine that other jobs kept at a load average of 40 to 500, so they are noisy.
The harness (not kept) ran one JVM per replica with C1 only, mutual TLS and fsync on loopback. Ranges span three
alternating runs unless noted.

## Transport: gRPC or blocking sockets

| | Ratis defaults on gRPC | Blocking sockets, before the CPU work below |
| --- | --- | --- |
| Commit of 200 B, p50 | 3.0 to 9.7 ms | 2.2 to 3.4 ms |
| Commit of 200 B, p99 | 6.0 to 82 ms | 4.2 to 14 ms |
| CPU per commit, three replicas | 11 to 13 ms | 4.5 to 5.4 ms |
| Commit of 1 MB, p50 | 12 to 96 ms (one opaque value) | 13 to 18 ms (5,000 records) |
| CPU to start, per replica | 2.9 to 3.1 s | 1.7 to 2.0 s |
| Idle CPU just after the start, per replica | 8 to 10% of a core | 2.5 to 2.9% |
| Resident memory | 180 to 186 MiB | 116 to 129 MiB |
| Failover after SIGKILL (8 times) | 424 to 634 ms | 184 to 255 ms; 172 to 762 ms at the same load as gRPC |
| Failover after SIGSTOP (8 times) | 304 to 546 ms | 957 to 1,187 ms, and once 2,859 ms |
| 27 replicas starting on two shared cores | no leader after 60 s (one run) | all nine groups led after 24 to 31 s |

The column for sockets includes dropping Ratis's commit-index entries, which double the fsyncs; that was not measured
alone. In two of the three starts on two cores every group stayed in term 1, and 16 busy loops on those cores then caused
no election in 25 s. The third, with the machine at a load of about 170, reached term 3 and had one such election.

**Wrong guess: that the JDK's TLS is good enough.** Its AES-GCM is fast only after C2 has compiled it. It took 39 to 51 ms
per MB with C1, and 14 to 32 ms over the first 32 MB with C2. A 1 MB commit took 78 ms, against 21 ms with Conscrypt (one
run each). ChaCha20 took 5 to 7 ms per MB, and was not chosen. Netty's BoringSSL engine would have needed a hand-written
wrap loop. The JDK's trust managers reject Conscrypt's handshake with `Unknown authType: GENERIC`.

## CPU per commit

In a storm the cost is per entry, and the profile is flat: each wakeup runs through cold code. The load here is 500
appends a second, and the figure is CPU for the group, harness included.

| Variant | % of a core | p50 latency |
| --- | --- | --- |
| Four entries in flight, to both followers | 115 to 161 | 1.7 to 20 ms |
| One small batch in flight, lean requests, commits announced by heartbeat | 114 to 138 | 1.6 to 5.4 ms |
| That, with pacing at 12 ms | 68 to 88 | 11 to 18 ms |
| That, with the second follower served lazily instead | 70 to 117 | 3.9 to 12 ms |
| All (chosen) | 64 to 74 | 12 to 15 ms |

Pacing trades about 10 ms per commit under sustained load for half the CPU; set `batchInterval` to zero where CPU is
plentiful. At 30 appends a second no variant differed beyond the noise (16 to 26%). Stopping Ratis's pause monitor
(7 ms/s), sending idle heartbeats past Ratis, and a slower monitor tick took an idle group from 39-46 to 26-31 ms/s.
Most of what is left is inside Ratis. Profilers that sample thread CPU time miss most of these short wakeups; read
`/proc/PID/task/*/schedstat` instead.

## The vote gate

`RecoveryTest` rolls back one of the two disks that hold 20 acknowledged writes and stops the other replica. With the
gate lifted all 20 are lost; with it none. A gate that opens on "caught up from a leader" is not enough: a replica that
forgot its term would catch up from a deposed leader and complete its majority. So it needs the term of every peer. For
five replicas, answers from three would cover past commits but not an entry that the leader is still counting, so the
rule is all peers at any size.

## What Ratis needed

| Behavior | Remedy |
| --- | --- |
| The leader never lowers a follower's match index | `FollowerAppender` forgets it after any error |
| `AwaitForSignal` loses a signal sent just before the wait, for 100 ms | commit callbacks do not wait for the apply thread |
| Timers are fixed, and `startLeaderElection` refuses after a failed election | `ElectionMonitor`, through `RatisInternals` |
| Requests to the server are reordered by a thread pool | call the division, under its lock |
| Votes from empty logs are ignored, so one survivor cannot lead | the reply omits the last entry |
| A received snapshot is not synced | `SnapshotStore.refresh` |
| A missing snapshot or segment hangs the apply thread | checked at the start, and treated as corruption |
| `close` can deadlock with cache eviction | stop that thread first |
| With long timeouts, each term leaks its event thread | wake it at the end of the term |

The deadlock appeared only in long runs of `RandomFaultsTest` (`-DfaultCount=400`), after 67 and 208 terms, and its
thread dump showed the leak.

**Bugs of our own.** A backup taken before the first snapshot had no snapshot directory, so the restored replica treated
itself as corrupt and the group started empty; a restored replica that cannot load now exits. A full 8 MiB tmpfs under
load stopped all three replicas with `No space left on device`, as intended.
