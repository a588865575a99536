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
- **Test:** `FalseRefusalTest.falseSharedSrlgRefusesNoOtherGroupMember`, expected to fail.

The remaining cases are fixed in 0.5.0: see [Provisional paths](../provisional-paths.md).
