# Lower priorities got the second detour of a cut

**Found by** a model-made tester, on real processes at 70c3a093, in three ways. The tests are in `ContendedRepairTest`.

## Contention reversed the queue

**How it showed.** One cut hit 40 flows, five of each priority, and two detours held 10 each. Priorities 5 and 4 stayed `refused`, while ten flows of 3 to 1 forwarded.

**Cause.** The flows search the same copy of the residuals, and choose the first detour. `Negotiator` put each that then found it full at the head of its queue, which reversed their order.

**Fix.** They have a queue of their own, which is served first and in order. The number of searches for each contention is the same. Not measured at full size.

**Test.** `flowsThatFindTheFirstDetourFullKeepTheirOrder`, whose three cases without a plan fail without the fix.

## A hold does not yield to a second search (since fixed)

**How it shows.** Two flows of priority 7 choose a detour that fits one. In the same pass a flow of priority 0 holds the other detour, so the second urgent flow stays `refused`.
By reading, the same holds for a flow that starts its first search while a more urgent one awaits the answer that a link inside a domain is full.

**No fix was run.** For a boundary link, the admissions could stop at the first contention, but a large cut would then discard up to 512 searches each time.
For an interior link, each rank would have to await the answers of the one before, which a slow domain could exploit, or holds would have to be preempted.

**Tests,** expected to fail: `flowThatFindsABoundaryLinkFullPrecedesALowerPriorityOnTheSecondDetour` and `flowThatFindsAnInteriorLinkFullPrecedesALowerPriorityOnTheSecondDetour`.

## A flow whose domain fails over at the cut (since fixed)

**How it shows.** The leader of the urgent flow's source domain crashes at the cut. `Refusals.admitEndpoint` postpones the flow, which holds nothing meanwhile, and priority 0 takes the detour.

**No fix was run.** Lower priorities could wait, as [in the warm-up](bug-warm-up-overtakes-urgent-flow.md), but any domain could then delay the repairs of flows that do not cross it.

**Test,** expected to fail: `flowWhoseSourceDomainFailsOverAtTheCutPrecedesLowerPriorities`. `flowFromAnotherDomainPrecedesLowerPriorities` is its control.

[The allocator](../allocator.md) has since replaced this scheduling, and the tests pass.
