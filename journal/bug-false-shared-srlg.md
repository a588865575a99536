# A liar's false shared SRLG got another member of a diversity group refused

- **Found by** the design of [diversity groups](flow-rules.md), and pinned by a test.
- **Symptom:** x named a duct on the first member's leg. The second member, which did not cross x and needed the duct, was refused.
- **Cause:** the parent did not know which shared SRLGs a domain has, and members avoid all that the others' paths name.
- **Fix:** a contract lists the shared SRLGs of its interior links. A path records any other as *uncontracted*, also through a region and in an inspection.
  Other members do not avoid those. The contract may be out of date, so a path whose uncontracted SRLG another member then has is replaced, or removed.
  Of two uncontracted claims the newer gives way, and its flow avoids all claims from then on, which ends the conflict.
- **Rejected, not run:** dropping the claim would lose diversity silently under an old contract. Rejecting the leg would move the first member into the duct, and refuse the second all the same.
- **Cost:** contracts, path records, legs and inspections have a new field. Contracts disclose which shared SRLGs a domain's interior has; one of 0.3.0 permits all until `upgrade` or the carrier replaces it.
  Under an outdated contract two members can share an SRLG for one reroute, and the one that crosses that domain moves or is refused.
- **Limit:** a domain can still name an SRLG of its own contract on a leg that is not in it. Its interior is hidden, and it could as well route the leg through that SRLG.
- **Tests:** `FalseRefusalTest.falseSharedSrlgRefusesNoOtherGroupMember`; `ContractTest.memberWithAnUncontractedSrlgGivesWay` and `membersWithTheSameUncontractedSrlgSettleApart`; `DeploymentTest.contractWithoutSharedSrlgsPermitsAll`.
  `InventoryUpdateTest.anSrlgThatBecomesSharedDoesNotModifyItsInteriorLink` now expects the change of the contract too.
