# On a starved machine, the parent's pauses end its sessions

**Found by** a model-made test of a small cut with few cores: `lab generate --domains 14 --switches 600 --flows 15000 --seed 5`, and `fiber-cut`. It takes 0.15 s on 32 cores.

**Symptom.** On 4 cores the reroute took 24 s at p99, and the run ended with 14 pending flows and 27 false refusals.

**Cause.** No domain had been marked, and no probe lost. The logs and metrics of that run show this chain:

1. On a crowded machine, the lab gave a parent replica the serial collector, a heap of 96 MiB and a young generation of 32 MiB. It paused for 36 s of the run's 200 s, with 8 full collections.
2. Children and gateways closed a replica's connection after 2 s without a heartbeat.
3. A session ends once two replicas' connections were lost within 30 s, even if the first is back. Seven sessions of children ended during the storm.
4. Each ended all updates through that child, and began a synchronization.

**Fix.**

- A replica's silence is masked by the others, so closing its connection gains nothing, and loses its outputs. While another replica is heard, a child or gateway now waits 10 s. If none is, it still closes them after 2 s.
- Unless memory is short, the lab's parent starts with 1 GiB, and a young generation of 128 MiB. With that alone, one run had no full collection, lost no session, and took 6.6 s at p99 without a false answer at its end.

**Partly fixed.** Single runs on 4 cores of a shared machine, whose other cores were busy:

| Build | Reroute p99, s | Sessions lost in the storm | At the end |
| --- | --- | --- | --- |
| Before | 24.2 | 7 | 14 pending flows, 27 false refusals |
| With the fix | 19.9, 15.3, 16.9, 17.8 | none | 2 pending flows and 12 false refusals; correct; 2 false refusals; correct |

No domain was marked as slow in any of them. The scenario ends 15 s after the cut, and the two runs that failed were still rerouting when the final listing began.
The cores are saturated before the cut: the domains take 1.7 of them, and each parent replica gets about a third of one. In these runs the plan committed few entries or none; in the run of 6.6 s it committed 4,019.

**What failed.** A higher thread priority for the parent's controller and collector starved the gateways and switches: 62 s at p99, beside other load. A profile of that run's load had `FindingTracker` at a third of the
controller's thread. Its intervals assume a whole core, which is a lead.

**Cost.** A connection to one unreachable replica is replaced up to 8 s later. A small lab on a crowded machine touches about 400 MiB more.

**Tests.** `HeartbeatHandlerTest`, `JvmOptionsTest`.
