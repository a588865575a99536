# The update engine

## Problem

In 0.2.0, 21 classes assigned the 51 fields of `Flow`. Commit and retire had no state, and a lost path arrived in four ways, each with
its own rule for freeing capacity. Model-made reviews found wrong answers that all came from this: a commit that selected a removed route,
`deleted` shown while a switch forwarded, and a source that held three reservations for one flow.

## What was built

| Part | Decision |
| --- | --- |
| Packages | `state`, `child`, `update`, `detection`, `operations`, `api` and `region`. `ArchitectureTest` lets only `update` hold the three classes that change state. |
| States | `PathState`, `IngressState` and `Update.Phase`, each with a table of allowed transitions. `PathEditor.releasePath` alone frees capacity. |
| A failed route | Keeps its entries and its reservations while an unanswered commit names it. |
| Evidence short of proof | An `Impairment` starts an ordinary update. If that finds nothing better, the flow stays `installed` and shows its health. |
| One deadline | `FailureHistory` sums what each transit domain has cost a flow, whatever ended the attempts. |
| Capacity | A flow's versions count once on a link or route that they share. |

The move into packages was done by a throwaway program on the compiler's tree API, so that others could go on working meanwhile.

## Options that lost

- **Shutting a failed route by its meters, and removing it later.** The tables would still send a dead source's flows up to the failed
  link, over capacity that others had been given. The domain would also have to log the shut state, since a new parent reads a missing
  hop as a failure and a low rate as a mistake.
- **Break-before-make on a full shared link,** to keep a lying source from sending on both versions. It drops an honest flow's packets.
  The newer route now gets the lowest queue for as long as the link lacks room for both, so only the liar's own traffic is lost.
- **All last resorts or none.** A flapping link blames both its ends. If the honest end was unavoidable, the second search admitted the liar
  again. `Avoidance` now also tries each alone.
- **Preempting a diversity group's stalled member.** Two honest members on a slow machine would cancel each other for ever. A member now waits
  a quarter of a deadline, then negotiates anyway, and whoever agrees second starts again.
- **A global penalty for a port that flaps.** The liar can drop the signal so that its neighbour reports it.

## Not done

Flows and paths are still objects, not flat arrays. Each is touched a few times in an update, so the gain would be on the controller's thread
alone, and `parent-speed.md` found that this thread was not the limit. `Prefetcher` was deleted without a measurement of its own.
