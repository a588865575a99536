# An interrupted revocation kept the OpenFlow authority

**Found by** a model-made tester, on real processes and Open vSwitch.

**Symptom.** `replica replace` was killed after it had written `authority/crl.pem`. The repeat reported a new OpenFlow authority but created none, so the switches still accepted the revoked key.

**Cause.** A command replaced the authorities only for the certificates that it had added to the list itself, and wrote the list first.
`site recover`, `certificate revoke` and `revoke-superseded` share that code. A carrier's `certificate install` likewise ended its requests before it replaced the authority.

**Fix.** The write that makes a repeat skip the work comes last: the authority's own list, or the move of the new keys. Replacing the authority on every `replica replace` would have left the other three commands as they were.

**Cost.** An interrupted revocation may be missing from `authority/crl.pem` until it is repeated. A repeat can use up one more of the four authorities that vouch for a replica.

**Tests.** The four `RevocationTest.repeated*` tests.
