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

## The fix

A contract lists its interior's SRLGs again, with three differences from that attempt, which remove both of the tester's cases:

- It has a hash of every SRLG's ID, private ones included. So it stays current when the parent's network makes one shared.
- A path has no mark. `SrlgClaims` compares its SRLGs with the present contracts and boundary links.
- Members avoid an uncontracted SRLG too, and enter it only if they have no other path. The path with the claim then becomes provisional: it forwards, shows `refused`, and moves if it can.

**Cost.** If a carrier has added an SRLG and not sent its contract, the earlier member shows `refused` instead of the later one; both forward, as before. The parent learns how many SRLGs a domain has, and can test a guessed ID.
A contract of an earlier release permits every SRLG until `bulkhead upgrade`.

**What remains.** A liar can still name an SRLG that the contract of a child on that member's path has. The record does not say which leg named it, and the liar's own interior is hidden. What-if shows the refusal.

**Tests.** In `FalseRefusalTest`: `falseSharedSrlgRefusesNoOtherGroupMember`, which replaces the test that required the refusal, `memberAvoidsAnUncontractedSrlgIfItCan` and `memberThatNeedsAContractedSrlgDisplacesNoOther`.
