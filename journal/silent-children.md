# Silent children

**Problem.** A paused domain keeps its session. Each flow that was routed through it found that out alone, after its own deadline, and flows that started later did the same.
A cut inside the domain was reported by nobody, and two sweeps of the counters took 8 s to show it. `fiber-cut-domain-pause` took 7.2 s at p99.

## What was built

`SilenceWatch` judges each child once, for all flows. [`controller.parent.child`](../controller/src/main/java/io/bulkhead/controller/parent/child/package-info.java) has its three levels.

- **The clock is the other children.** Silence counts only up to the send time of the latest command that seven eighths of the children have applied. A stall or a backlog of the parent delays all
  children's answers, and so accuses none. The first version used the median. On 11 machines, of which some were saturated during the load, it found honest domains late 19 times and silent once.
  Since then a child that returns also has longer for its next silence. That run has not been repeated.
- **A busy child is not silent.** It reports every 150 ms while it owes an acknowledgement. A liar that only sends those reports is left to [its account](order-of-rank.md#combined-lies) with each flow.
- **The first level only steers.** At 0.3 s the child is a last resort, which refuses no flow and moves no working one. Routes are probed only at 0.6 s, when a failover no longer explains the silence.
- **Inspections yield** to a storm for up to 6 s. After a domain's failover they took two thirds of the parent's thread.

## Results

Simulated; the last row is `wolders` with half of the parent's measured CPU time charged, in single runs.

| Case | Before | After |
| --- | --- | --- |
| A new flow whose shortest path crosses a paused domain | 1,100 ms | under 700 ms |
| A cut inside a paused transit domain | 8,035 ms | under 2,000 ms |
| `fiber-cut-domain-pause` without plans | 4,400 flows open at 5.2 s, on a busier machine | p50 1.17 s, p90 1.9 s, and 2.4 s for the last flow that the parent knew of |

That harness has no packet counters, so 650 flows that were cut inside the paused domain stayed unknown. The first two rows are in `SilenceWatchTest`.
