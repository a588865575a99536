# A plan interrupted a flow that had one path left

- **Found by** a model-made review of containment.
- **Symptom:** a cut broke one path of a diverse flow, and its plan replaced both. A domain on the new active path had stopped programming its switches after the plan's probe, and the flow lost its packets for one deadline.
- **Cause:** Go precedes the probe of the activated hops.
- **Fix:** `Admission` leaves out the entries that give up a surviving path. They keep their capacity in the overlay, so no other entry takes it, and the engine then moves their flows make-before-break.
  A probe before Go would add a round trip to every reroute.
- **Cost:** those flows regain their diversity by negotiation, and forward meanwhile. Not measured at full size.
- **Test:** `PlanWeaknessTest.planThatReplacesBothPathsInterruptsNoSurvivingOne`.
