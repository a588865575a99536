# What-if from an overlay, and the return of pinned flows

## What-if

The estimate searched advertised costs, which are lower bounds. `CutAssessmentTest` assesses a random cut, makes it, and
compares each flow: the estimate failed 38 of the first 63 cases, although 60 of them have ample capacity.

| Option | Result |
| --- | --- |
| Read the risk's plan | Most risks have none, and a plan omits bidirectional, grouped and pinned flows. |
| A dry run for each flow | It holds nothing, so all flows would share the same free capacity. |
| A plan that is negotiated and never installed (`Trial`) | Chosen. It passed all 63 cases. |

A trial first copies the ready entries of the real plan, since the cut would activate exactly those. Otherwise the two
could give the last capacity to different flows.

The contingency report runs one trial for each row. Counting a plan's entries would be free, but would show no stranded
pinned flow. Its pages are in order of the risks' IDs: the order by size changes between requests, and would skip rows.

## Pinned flows

A pinned flow stayed down after a flap, because a failed route is never selected again.

| Option | Result |
| --- | --- |
| Keep the failed path installed | Its route is shared with flows that must leave it, and is shut to free their capacity. |
| Search again, and accept only the same legs | It never finds a leg that is no longer the best, such as one placed during a drain. Regions work this way. |
| Domains log the links of pinned legs, and search only those | Chosen. |

Paths return one at a time: a search over the links of both could cross from one to the other at a shared switch.

A wrong guess was that a member of a diversity group could simply avoid the other members again. In 2 of 40 seeds that
refused its own old path. The rule depends on the order of placement, since only a flow's own endpoint switches are
exempt. Avoiding only the paths with a newer version still failed 1 of 800 seeds, in which two members returned.
A flow now logs which pairs of paths have existed together.
