# The parent's controller thread

## Problem

In the reference fiber cut the parent's one controller thread ran for 1.5 s, or 35 µs for each flow. Nothing can finish sooner than that
thread does, and with four replicas each of them pays it.

The profile was flat, and its top entries were field reads such as `FlowSpec.getDiversityCount`. A pointer chase showed why. On this virtual
machine a dependent load costs 20 ns within 1 MB and 210 to 320 ns from 8 MB up, so the third-level cache is no help. Independent loads
in a tight loop cost 27 ns each.

## Method

The simulator ran the reference workload and its cut on one thread of a quiet 8-core machine, sampled every millisecond. The figure is the
time in the parent's frames outside the searches. The unchanged code gave 1,562, 1,636 and 1,663 ms. The other rows are single runs.

| Change (cumulative) | Controller thread |
| --- | ---: |
| Prefetching passes; lists in place of identity-hashed sets; records of finished repairs postponed | 1,296 ms |
| Answers counted in flat arrays; copies of hot fields in `Flow` and `Path` | 1,102 ms |

The second row also has the domains' change to omit statuses for failed routes. In real processes, three alternating runs put the thread at
1.1 s against 1.5 to 1.6 s. **The reroute p99 did not move** (1,712 against 1,667 ms, within the range), because the machine's total CPU time was the limit.

## Wrong guess: that prefetching would give the factor of eight

`Prefetcher` follows one link of 64 chains at a time. Its loops reach about two misses at once, not eight: a lookup of a flow by key still
took 350 ns. We suspect the branches on loaded values and the polymorphic lists. Flat arrays, where they applied, removed three quarters of
the cost of a reply (about 300 to 72 ms).

## Considered, and not built

- **Asking no transit domain** when the parent knows a good leg. Transit requests are over half of the 243,000 in a storm. We estimated the gain
  at 12% of the storm's CPU time, against an extra prepare round for each flow that a full interior link then rejects.
- **Replacements computed for each SRLG before it fails.** It would remove the searches and the negotiation, but not the hops and ingress entries,
  and would not help a cut of unrelated links.
- **A warm-up of the parent's failure path,** at first: 93% of the thread's samples were in optimized code already. See below.

## Four replicas on one machine

The parent then became four replicas that each execute everything, and the p99 doubled. Each row is one call of three alternating
runs on an otherwise idle machine, with the scenario shortened to 9 or 10 s and judged by the lab. Rows differ in more than one change,
so only the two figures within a row isolate one.

| Compared | Reroute p99, ms | Against |
| --- | --- | --- |
| Raft against the first four-replica parent | 1,229; 1,483; 3,800 (the host stole CPU time) | 2,722; 2,729; 3,008 |
| Young generation emptied while idle. C2 and G1 against C1 and the parallel collector | 2,212; 2,768; 3,028 | 2,281; 2,343; 2,626 |
| Full searches and encoding off the critical path, domains no longer niced. The same two | 2,184; 2,220; 2,413 | 1,924; 2,072; 2,344 |
| With `ParentWarmUp`. The same two | **1,568; 1,685; 1,793** | 1,851; 2,007; 2,076 |

- **Wrong guess: that the parent needed no warm-up.** Its samples were in optimized code, but the four compilers spent 6 to 8 CPU-seconds
  in the storm. C1 avoided that and was adopted for ten minutes. With the warm-up they spend 2 to 2.5, and C2 wins.
- **Emptying the young generation** took the collector's 3 CPU-seconds out of the storm. Its gain in the p99 was not measured alone.
- **Niceness 10 for domains** had been chosen for one parent thread. Without it, and with the domains' and switches' changes of the
  same hour, the standby outage's p99 fell from between 360 and 1,950 ms to about 200.
- Starting 16,384 updates in a step instead of 4,096 gave 4.2 s in one run on a loaded machine, and was dropped without a fair trial.

We kept the four replicas as the only form, although Raft was faster on one machine: a parent that one replica can make delete every
flow is not a safe default.
