# A plan precedes an urgent flow whose planned detour fails too

What this page calls open was fixed by [plans as cached holds](../plans-as-holds.md), apart from a detour that is reported down after the activation.

**Open. No fix was tried.**

**Found by** a model-made tester, on real processes at a0040f3b: a plain flow in 2 of 3 runs, and a member of a diversity group in 2 of 2.

**How it shows.** A flow of priority 7 and 60 of priority 1 share a link. The plan has the urgent flow on one detour, and the others on a second, which they fill.
The link and the first detour, which share no declared SRLG, are cut together. The plan is activated, and the urgent flow is refused.
It is installed without plans, after consecutive cuts, and in the tester's run with a declared SRLG.

**Cause, from the code.** Both cases escape the [withholding of less urgent entries](bug-plan-overtakes-urgent-flow.md).

- `Admission.findUncoveredSlots` counts a group member's placeholder as covered even if its route is unusable.
- A plain flow's entry is probably admitted on the first report, before the parent knows that the detour is down.

The simulator agrees, in one run of each case. Each end detects the link's cut within 1 ms, and the detour's at a random time up to the limit below.

| Limit | Plain flow | Without plans | Group member | Without plans |
| --- | --- | --- | --- | --- |
| 1 ms | installed | installed | refused | installed |
| 2, 5 ms | refused | installed | refused (5 ms) | installed (5 ms) |
| 3 ms | installed | installed | not run | not run |
| 10 ms | refused | installed | not run | not run |
| 20 ms | refused | refused | refused | refused |

So a late enough report gets the flow refused without plans too, and a fix in `Admission` alone would not cover that.

**Tests,** in `FailedDetourTest`. `groupMemberWhoseDetourFailsTooPrecedesLowerPriorities` and `flowWhoseDetourIsReportedDownLaterPrecedesLowerPriorities` are expected to fail. The other two are their controls.
