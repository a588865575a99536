# A liar's interior risks take the budget of other plans

What this page calls open was fixed by [plans as cached holds](../plans-as-holds.md), apart from the plans for other interior risks, which are a [known issue](../../docs/known-issues.md).

**Open.** `PlanWeaknessTest.falseInteriorRisksTakeNoBudgetOfOtherPlans` is expected to fail. The liar takes at most one entry for each flow, from the smallest plans. Their flows are then negotiated after a cut.

**Attempt, run and undone.** `RiskRanking` put the risks that the parent counts itself before all interior ones. The test passed. But in an honest network with the default budget,
whose 40 flows each cross four boundary links and one common interior link, the cut of that link had 0 planned reroutes instead of 40.
The largest risk loses its plan with no liar, and only large cuts need a plan to meet 2 s. That is worse than the bug.

**Why no ranking helps.** The parent cannot tell a false risk from a true one. If the other plans do not depend on a domain's claim, and all plans fit one budget, then
either that domain's share is always withheld from them, which is the liar's harm made permanent, or its true risks get only what is left, as above.

**What would.** A further budget for each domain, of one entry for each path through it. Plans would then exceed `plan_budget`, which is a documented bound, by up to the mean number of domains on a path.
A budget for each flow would keep the bound, but makes partial plans, in which planned flows take the capacity of more urgent unplanned ones. Neither was built.
