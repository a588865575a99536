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

**Cost.** A connection to one unreachable replica is replaced up to 8 s later. A small lab on a crowded machine touches about 400 MiB more.

**Tests.** `HeartbeatHandlerTest`, `JvmOptionsTest`.
