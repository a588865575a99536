# A plan interrupted a flow that had one path left

What this page calls open was fixed by [plans as cached holds](../plans-as-holds.md).

- **Found by** a model-made review of containment.
- **Symptom:** a cut broke one path of a diverse flow, and its plan replaced both. A domain on the new active path had stopped programming its switches after the plan's probe, and the flow lost its packets for one deadline.
- **Cause:** Go precedes the probe of the activated hops.
- **Attempt, undone** (4d853deb): `Admission` leaves out the entries that give up a surviving path. They keep their capacity in the overlay, so no other entry takes it, and the engine then moves their flows make-before-break.
  A probe before Go would add a round trip to every reroute.
- **Why it was undone:** it broke the 2 s bound of the main case. In `wolders` `fiber-cut` on 32 vCPUs, about 330 more flows were negotiated, which is over 1% together with the others.

  | Variant | Negotiated flows | Reroute p99, ms |
  | --- | --- | --- |
  | With the attempt | 681, 725 | 2,117, 1,948 |
  | With it, and no entry [withheld](bug-plan-overtakes-urgent-flow.md) | 646 | 2,237 |
  | Neither | 371 | 1,040 |

  All four runs had the [credit for survivors](bug-plan-charges-moved-survivor-twice.md), and passed the independent checker. The old bug needs a liar, and harms only flows that then cross it.
- **Test:** `PlanWeaknessTest.planThatReplacesBothPathsInterruptsNoSurvivingOne`, expected to fail.
