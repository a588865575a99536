# Small networks miss 2 s after some faults (open)

**Found by** a model-made tester, who ran all 50 scenarios of `small`, `full-link`, `traps` and `regions` at afa86529, on 3 or 6 cores.

**Symptom.** The independent checker passed 46 at the first run, and the other four at a second. Three of those had failed on 3 cores, and `region-forge` had removed one
[denied path](../denied-paths.md) late. The lab's stricter judge failed 18, for a slow reroute or a transient false refusal. On 6 cores, where the plain cut of `small` takes 0.24 s:

| Scenario | p99, s | In 0.3.0 | Transient false refusals | In 0.3.0 |
| --- | --- | --- | --- | --- |
| `switch-reboot` | 3.6, 3.9 | 3.7 | 0, 5 | 1 |
| `fiber-cut-rolling` | 3.7, 2.2 | 3.8 | 1, 0 | 0 |
| `domain-all-old-disk` | 9.5 | 9.3 | 122 | 127 |

**Cause.** Not traced, and no fix was tried. The slow flows of `switch-reboot` that were examined are refused after 0.2 s with `no_diverse_path`, and installed by a [retry](bug-retry-backlog.md).
In the last scenario a domain is down during the cut. The judge may count a domain as available while it restarts, which would also explain
its failure of `domain-all-kill`.

**Test.** None but `lab run`.
