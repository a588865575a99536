# A liar's false shared SRLG gets another member of a diversity group refused

- **Found by** the design of [diversity groups](../flow-rules.md).
- **Symptom:** x names a duct on the first member's leg. The second member, which does not cross x and needs the duct, is refused.
- **Cause:** the parent does not know which shared SRLGs a domain has, and members avoid all that the others' paths name.
- **Attempt, undone** (8ac98361): a contract listed the shared SRLGs of its interior. Other members did not avoid any further one that a path named, and that path gave way.
  The test passed. But a model-made tester then got two members onto one duct with an honest carrier and no fault, in two ways:
  - A carrier computes its contract from its own file, in which the duct is private.
  - A path kept its mark after the contract was brought up to date. When the utility makes a private SRLG shared, the contract is always out of date for a while.

  The earlier member was refused, and both forwarded through the duct. Lost diversity in plain use is worse than a refusal that needs a liar.
- **Rejected, not run:** dropping the claim would lose diversity silently under an old contract. Rejecting the leg would move the first member into the duct, and refuse the second all the same.

Since 0.5.0 the second member forwards on a [provisional path](../provisional-paths.md), but it showed `refused`, and a pinned one had no path.

## The first fix

A contract lists its interior's SRLGs again, with three differences from that attempt, which remove both of the tester's cases:

- It has a hash of every SRLG's ID, private ones included. So it stays current when the parent's network makes one shared.
- A path has no mark. `SrlgClaims` compares its SRLGs with the present contracts and boundary links.
- Members avoid an uncontracted SRLG too, and enter it only if they have no other path. The path with the claim then becomes provisional: it forwards, shows `refused`, and moves if it can.

**Cost.** If a carrier has added an SRLG and not sent its contract, the earlier member shows `refused` instead of the later one; both forward, as before. The parent learns how many SRLGs a domain has, and can test a guessed ID.
A contract of an earlier release permits every SRLG until `bulkhead upgrade`.

**What remained.** A liar can still name an SRLG that the contract of a child on that member's path has. The record does not say which leg named it, and the liar's own interior is hidden. What-if shows the refusal.

**Tests.** In `FalseRefusalTest`: `falseSharedSrlgRefusesNoOtherGroupMember`, which replaces the test that required the refusal, `memberAvoidsAnUncontractedSrlgIfItCan` and `memberThatNeedsAContractedSrlgDisplacesNoOther`.

## The second fix

**Found by** a model-made review of the first, by reading: the hashes had no key, so the parent could test guessed names of private SRLGs. And a contract excused every domain on the path.

- A contract lists only the IDs of its shared SRLGs. `init` and `network apply` compute it from the same file that makes an SRLG shared, and a carrier from its boundary file.
- `PathSrlgs` checks each leg against the contract of the domain that named it, and the path's record lists the SRLGs that fail. A region passes its own list upward.
  The inspection after a network change computes the list again, so no mark outlasts a new contract.

| Rejected, by reasoning | Why |
| --- | --- |
| A key or a salt for the hashes | A parent that can test a newly shared ID can test any ID. |
| Commitments that a domain opens when an SRLG becomes shared | Each leg would carry the openings through every region, and the parent would still learn the count. |
| Permit the SRLGs that became shared after a carrier's contract | A lying carrier could name them until its operator sends another. |

**Cost.** If a carrier has applied a boundary file that shares one of its SRLGs, and the utility has not accepted its new contract, the earlier member shows `refused` instead of the later one. Both forward.

**No fix is possible** for an SRLG of the liar's own contract: an honest domain whose only route lies in it sends the same answers, and the diversity rule then requires the refusal.

**Tests.** `NetworkUpdateTest.parentsInventoryDoesNotDependOnPrivateSrlgs`, and in `FalseRefusalTest`, `srlgOfTheSourcesContractRefusesNoOtherGroupMember` and `srlgOfAnotherDomainsContractRefusesNoOtherGroupMember`.
