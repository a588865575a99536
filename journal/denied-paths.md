# Denied paths

## Problem

Two runs of `region-forge` on 8 cores each removed one working path, 2.1 s and 4.6 s after the region's release. The checks allow 2 s.

The simulator showed such removals with the whole `regions` workload and message, commit and worker delays of up to 100 ms:

1. The forging region reports that one of its flows has no path. The top group releases the path, and the ingress keeps it. It works as long as
   another flow uses its route.
2. After the release, the region's Hello shows the path, and `UnknownPaths` withdraws it.
3. The release also ends the sessions of the region's children, so the region rejects the withdrawal, or loses it with the session.
4. The next withdrawal waited for 1 s, and then for the end of the flow's update. If the route lost its last known path meanwhile, its hops were
   removed after lingering for 1 s.

Before 2777c857, the top group failed the whole route at the Hello. That survived the new sessions, but moved the route's other flows.
The lab's evidence has no statuses, so its two failures fit this sequence without proving it.

## Changes

- A region keeps a withdrawal until its child has a session, and sends none of its own while its parent's offer waits.
- A parent sends up to two withdrawals in each deadline, since the first can precede the end of the child's session.
- A status with an unknown path on a live route ends the flow's update.

The first change alone was not enough: with the region only keeping the withdrawal, that seed's last removal moved from 3.1 s to 2.6 s after the release.
The others were not measured separately. Three cases of `UnknownPathTest` failed before the changes.

With all of them, 10 of 11 lab runs passed. The other machine had over ten times the CPU steal time: its initial load took 20 s instead of 10 s, and its cut came
19 s late. That run removed 41 working paths late, and ended with 633 false refusals. It was not traced.

## Options not taken

| Option | Why not |
| --- | --- |
| Ignore a status with an epoch that was never issued | It stops only this forger. A liar can use the right epoch. |
| Withdraw only after a failed update | The path takes other flows' rate meanwhile, and still loses its hops with the route's last known path. |
| Reserve the path again, and keep it | It would end the dependence on time, but needs a round with every domain on the route. It is not built. |

## The removal before the replacement

- **Found by** a model-made review.
- **Symptom:** after its source's release, a denied path that still worked was withdrawn first, so its flow lost packets for one update.
- **Cause:** `UnknownPaths` withdrew every unknown path on a live route at once.
- **Fix:** for half a deadline after the source's release, the withdrawal waits, and the update's commit replaces the path make-before-break.
- **Cost:** the path takes the rate of its route's other flows, which have the same source, for up to 500 ms more. A flow whose update takes longer is still interrupted.
- **Test:** `LiarReleaseTest.deniedPathForwardsUntilItsReplacement`.
- **Expected to fail:** `LiarReleaseTest.deniedPathForwardsUntilAReplacementThatTakes700Ms`.
  The outage is 209 ms, and 0 if the replacement takes 300 ms.
