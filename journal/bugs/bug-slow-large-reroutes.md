# Large reroutes without a usable plan miss 2 s (open)

The pin was later [replaced](../replaced-tests.md#pinned-tests-that-asked-for-more-than-the-promise), and the [known issues](../../docs/known-issues.md) have the present times.

**Found by** the lab, in the `wolders` scenarios with a second fault.

**Cause.** They are bound by CPU time, on one 32-core machine. After a restart of the parent, in seconds from the start of its processes:

| Until | Work |
| --- | --- |
| 2.5 | The JVMs start, and the replicas recover. |
| 5.9 | The store loads. |
| 9.9 | 40 children synchronize. |
| 22 | 38,700 repairs take four rounds, of about 3 s each. The median child lags by 2.5 to 3.3 s, and the update engine takes at most a third of its thread. |

Plans took under 0.1 s of that thread in any 2 s of the repairs, so they are not the cause. Why the rounds are that slow after a restart is not traced.

**Failed attempts.** One run each, on a host whose other tenants took 20 to 560 vCPU-seconds of a run. None was kept.

| Change | Scenario | p99, s |
| --- | --- | --- |
| None | `fiber-cut-parent-down`, from the cut; the parent restarts 3 s after it | 30.2 |
| A: plans wait for the warm-up and for the repairs | the same | 38.2 |
| A, no synthetic warm-up at a restart, and compilers at the normal priority | the same | 27.9 |
| A | `fiber-cut-domain-pause` | 12.8 |
| A, and compilers at the normal priority | `fiber-cut-double` | 10.3; 12.6 for the second cut |

The last two failed the independent checker: 318 `packet_crossed_failed_link` and 67 lost packets of bystanders, and 2 pending flows. Neither is traced.

On an idle host, `fiber-cut-double` passed it with 4.2 and 6.1 s at a build near this version, against 4.2 and 5.4 s for 0.3.0. The lab's own judge counted 1,901 violations in that run, whose kinds were not recorded.
On a contended host both versions failed, with 8 to 43 handovers of domain leaders, and one run of `fiber-cut-domain-pause` with the newer build did not finish in 280 s.
The final listings of both `fiber-cut-double` runs lacked acknowledged flows (`flow_missing`: 88, and 69 for 0.3.0). The likely cause is a final listing that failed: on a machine that was starved on purpose, it got 503 for 10 s, and the same violation followed.
That run did not show that the parent still had the flows.

**Tests.** `RerouteBoundTest.flowIsReroutedWhileParentIsDown` is expected to fail. The simulator has no CPU time, so only `lab run` shows the others.
