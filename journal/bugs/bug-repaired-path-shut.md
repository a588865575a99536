# A repaired path is shut after its repair (open)

**Found by** the simulator's seeds, and a model-made review of its checker.

**Symptom.** A flow's only path fails for 2 to 20 ms, and forwards again. About 107 ms after the cut it is shut, and it stays down for 170 to 400 ms, until the
link's damping has ended and the flow has a new version.

**Cause.** The source and the parent act on the report of the failure, which was current when it was made. A failed version is never selected again, and its removal
frees its capacity for other repairs. Nothing recalls either decision.

**Failed attempt.** The source kept a flow's last entry until its replacement or delete, which is the first half of any fix. Of 200 seeds, 45 then failed: 11 with `NO_OVERLOAD`, 29 with
`TRUE_STATUS` and 5 with `CO_ROUTING`. So a path that stays must keep its reservation.

**No complete fix is possible.** Let another flow need the failed path's capacity on a link that still works. If the path keeps that capacity, that flow is refused although it fits. If the path keeps only its entries,
its repair overloads the link. So the entries must go. But the repair can happen while their removal is on its way to the switch, and the controllers have the same inputs as without it.
Asking again, or waiting, only moves that window.

**Not built.** The entries could stay until another flow needs their capacity, which would make the test pass. Every tier's ledger would need reservations that can be revoked, and a repair that needs one would wait for another round.

So only the window of a removal in flight is a limit. The test is not one, and stays pinned. Damping no first failure might pass it too, but would still shut the path before its replacement.

## The second attempt: a hold-off

The commit "Try a hold-off before a flow's only path is shut" has it, and the next one removes it. A broken route whose flows have no other path stays for 500 ms with its reservation,
as one with an absent source does, while its flows are repaired make-before-break. The top group then asks the reporters again, and fails the route only if one repeats the failure.
A search that lacks capacity ends the hold-off early. The source leaves such a route to its parent, unless the notices go on or a plan is activated. Each reporter has an allowance of 64 paths a second.

It passed the pinned test, and nine more flaps of boundary, transit and destination links. It does not cover a failure inside the source's domain or region, or a route that also carries a flow with a standby.

| What failed on the way | Change |
| --- | --- |
| The handshake after the repair of a boundary link replayed the notice, 225 ms after the cut. | A repair cancels the replay. |
| The end of the hold-off restarted the flow's update, which delayed reroutes beside late domains by about 500 ms. | That update goes on. |
| A region answers before its children repeat a failure, so a lasting cut stayed in its hold-off. | A route gets one in 2 s. |
| A region kept a detour inside itself, because it passes up only a flow without paths. | Only the top group holds routes. |
| A link was overloaded. | That was [an older race](bug-removed-hop-frees-capacity-early.md), which is fixed. |
| A reroute beside a lying region took 1,805 ms, against the 1,800 ms of `RegionRerouteTest`. | Untraced |

**Why it was removed.** That last test failed, and the last form had run only about 20 of the 89 test classes that cut links, and had not completed the random seeds. It changes what every small failure shows:
`pending` and `unknown` at once, and `down` after 500 ms. Nothing showed that the design cannot work.

**Rejected, by reasoning.** Each domain could keep the entries and lend their capacity, without any protocol. But it cannot know of a repair elsewhere, so it would shut a working path when its time or capacity ends.

## The third attempt: no damping after a link's first failure

The replacement could then overtake the removal, which waits about 100 ms for a batch. In 50 simulated flaps of 5 to 200 ms, on five links, with and without regions, it never did.
The replacement's own writes seem to take the removal with them: after a flap of 20 ms, the path was shut 7 to 22 ms after the repair, instead of 84 to 93 ms. It did shorten the outage after the repair, from 133 to 304 ms to 16 to 94 ms.

It was not kept. The pinned test would still fail, and flows would return at once to a link that bounces. Delaying the report of a failure instead only moves the window, and delays every switchover.

**Test.** `RepairedPathTest`, which is expected to fail.
