# A plan refuses flows that fit once a survivor has moved

What this page calls open was fixed by [plans as cached holds](../plans-as-holds.md).

**Found by** a model-made tester, with one planned cut after which 60 diverse flows had to replace their surviving paths.

**Symptom.** 52 to 55 of 120 flows were `refused` after the cut, and 42 to 45 of them were installed 2 s later. Without plans, only the 10 that do not fit were refused.

**Cause.** Only a trial credited a survivor's capacity, and freed it once the entry had replaced it. A plan charged a link that the survivor shares with a new path twice, and
published the resulting refusals, also those of other flows. An activation that moves a survivor needs that.

**Attempt, undone** (ba53a4af). A plan accounts as a trial does. Both now send `keeps_reservations` for a flow with a survivor, as an ordinary update does.
A credited hold overdraws the overlay while it lasts, so the auditor subtracts the credits under negotiation before it evicts entries. No test shows that part alone.

**Test.** `PlannedRefusalTest`, expected to fail: 52 to 64 refusals without the fix, and 10 with it, on a boundary and an interior link, in one direction and both.

**Cost.** An entry may count on capacity that a placeholder's survivor still has at the activation. The admission then rejects it, and it is negotiated after the cut.
Such entries count toward the 10% of rejections that cancel an activation. Not measured on `wolders`.

**Failed attempt.** The credit without `keeps_reservations` left 46 to 54 refusals on a full interior link: the first entry's hold made the residual negative for all others.

**Why it was undone.** It relies on [negotiating the flows that move a survivor](bug-plan-moves-survivor.md), which was too slow. Without that, the plan committed no flow in two of the four cases.
