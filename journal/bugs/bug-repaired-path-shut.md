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

**Test.** `RepairedPathTest`, which is expected to fail.
