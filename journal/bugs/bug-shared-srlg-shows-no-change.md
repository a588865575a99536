# `network apply` listed no change for an SRLG that became shared

**Found by** a model-made tester, as a lead.

**Symptom.** An external domain's operator got "No changes." for a boundary file that shared one of its private SRLGs, and so had no reason to add `--yes`.

**Cause.** The comparison lists elements, and compares their SRLGs by ID, so that such a change does not count as disruptive.

**Fix.** A domain's plan also lists `modify setting srlg ID (private -> shared)`. What a group accepts is unchanged.

**Test.** `NetworkUpdateTest.domainListsAPrivateSrlgThatBecomesShared`. It checks the list that the command prints; the command itself was not run with `--boundary`.
