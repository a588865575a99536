# The speed of an activation

**Problem.** With a plan for the whole cut, the reroute p99 was still 0.7 to 1.1 s. The prototype had measured 136 to 202 ms.

**Method.** `perf record -a` with frame pointers and the JVMs' symbol maps gave a timeline of every thread, at 1 ms. A throwaway build
logged the time of each phase in each process. The first machine also ran builds, and its times for one build vary by 30%. So the changes were
measured in groups, one run each, and no single change has a proven gain.

| Changes, cumulative | p50, ms | p99, ms | What the profile showed before them |
| --- | ---: | ---: | --- |
| None | 615; 627 | 1,123; 701 | The parent's admission took 80 ms in the interpreter. A quarter of the domains' time was linking and interpreting. |
| The warm-ups activate plans. A domain reports first, and leaves dormant entries to its next batch. | 314 | 833 | Reports waited for each domain's switchovers. |
| A domain's heap starts at its limit. Entries are encoded before Go. Failed paths are removed in steps. Planning takes short steps. The admission is computed while reports are awaited. | 303 | 341 | Full collections of 400 ms in the two largest domains. 40 ms for encoding Activate. A cut that waited 130 ms behind one scan. |
| Only as many broken paths are withdrawn as the new ones need. | 407 | 450 | Every broken path on a full port lost its entry and meter, which Go then added again. |
| Go sends no barrier, and the parent settles after it. A domain waits 8 ms for the rest of a risk. | 343 | 387 | Each write to a switch, with its reply, costs about 150 µs in four threads. |

The last two groups show no gain on that machine. They are kept because they remove work that the profile showed.

Finally, Ready stopped waiting for a separate round of role requests, and the record goes to the log before the rules are encoded. Ready must still wait
for that commit, or a deposed leader's hops could be overwritten. Three alternating runs at f23308d7, on a machine of their own, gave a p99 of 308, 327
and 265 ms, against 1,512, 1,245 and 1,338 for 0.2.0. The outage of flows with a standby rose from 88 to 223 ms. Their switchovers now compete with the
activation for cores, which is the probable cause.

## What failed

- **Compiler threads of domains at niceness 10.** In one run the initial load took 38 s, and the compilers took 7 cores in the cut.
  Probably the warm-up's methods had expired in the compiler's queue.
- **Planning the whole budget in 15 s.** Requests took 1.4 s at the median. At 45 s they take 0.17 to 0.39 s, against 0.07 without plans. So
  all plans within 20 s and requests within 20% are both missed. The parent's one thread needs about 50 µs for each entry.
- **Pacing all plans but the oldest.** A plan that opened in a lull of the initial load had 26,000 of 43,000 entries at the cut, and the p99 was 2.4 s.
- **Wrong guess:** that class loading or compilation remained. During a cut the domains together load 20 classes, and compile 530 methods.

Without the optimizing compiler, `clone`, `ByteBuffer.put` and the allocation of a capturing lambda are calls into the JVM. They were
a tenth of the domains' failure path.

## What the remaining time is made of

One run at c60fadfb on an idle host, with a p99 of 340 ms. Times are from the first report, for the median and the last domain.

| Event | Median, ms | Last, ms |
| --- | ---: | ---: |
| The domain has reported its whole part | 10 | 46 |
| It starts on Activate | 80 | 126 |
| It has sent the hops | 119 | 191 |
| It is Ready | 196 | 241 |
| It starts on Go | 253 | 265 |
| It has sent the ingress entries | 269 | 293 |

An ordered hop takes 7 to 15 ms. The rest is CPU time, and waiting for it: all 32 vCPUs are busy for the first 200 ms. In those, a profile
counted 1.7 s in the domains' controllers and logs, 1.1 s in their I/O threads, 1.5 s in the switches, of which 0.7 s forward the lab's packets,
and 1 s in the parent. Reaching 100 ms on one machine needs a third of that work. The next levers are merged labels, which remove 72% of
the hops, and a domain whose flows and rules are flat arrays. A cut of 9,900 flows takes 123 ms.
