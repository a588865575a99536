# A flow of priority 1 took the last link from one of priority 7

**Found by** a model-made tester of the work on speed, on real processes. The first and the last case came with [the shorter wait for grants](../grant-wait-in-a-storm.md).

**How it showed.** The urgent flow needed two rounds, and the other one.

- In 6 of 6 cuts, the other flow had been seeking a standby through a stalling domain.
- In 2 of 2 cuts, all parent replicas were paused during the repair.
- In 3 of 18 cuts, the parent had been paused before. Its control had 1 of 12, on busy cores, so the tester withdrew that find.

**Causes.** The wait counted from when the flow had begun to lack paths, which was its search for the standby. And it shrank with the children's lag, down to nothing at 250 ms. That lag included the parent's own past pause, and the wait ran on during a pause.

**Fix.** The loss of a path restarts the wait. The wait, the contention and the lag omit the parent's pauses, and the lag shortens the wait by a quarter of a deadline at most.

**Cost.** In a storm, a contested first path waits until 750 ms after its failure. [The runs](../slow-machines.md#the-longer-wait-for-grants) show what that does to a large cut.

**Tests.** `GrantWaitTest` failed before, in each case. The simulator did not show the case of an earlier pause, so the test has slow control links, which reach the same formula.

**What remains.** An urgent flow that needs longer than the wait, for example behind a paused domain, can still lose the link. That deadline keeps a liar from delaying other flows. `RetryOrderTest.disconnectedFlowThatNeedsTwoLateRoundsPrecedesAStandby` is expected to fail.
