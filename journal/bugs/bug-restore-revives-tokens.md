# A restore revived revoked tokens

This describes release 0.4.0. [Credentials and copies](../credentials-and-copies.md) has the later fix.

**Found by** a model-made review (all gateways' directories lost), and a model-made tester (a gateway that was down during the revocation).

**How it showed.** After a restore of the parent, a token that was revoked after the backup changed flows through a gateway that had no record of the revocation.

**Cause.** Only the parent's log and the running gateways had a revocation.

**Fix.** Every child of the top group keeps 64 bits of each revoked token's secret hash, and lists them in its Hello. The parent passes those that it lacks to the gateways,
which refuse the matching tokens and revoke them again, with an audit record. A restored parent opens no gateway's session before its first surveys have ended.
A child learns no other token's hash, so a liar cannot name one.

**Rejected.** Suspending all tokens after a restore until a gateway vouches for them, which would lock the operators out of a recovery on new machines.
Acknowledging a revocation only when every gateway has it, which would let one dead gateway block it.

**Cost.** After a restore the API waits for half of the children, for up to 10 s. If no child answers by then and no running gateway has the revocation, the token
works until one does. The children get a revocation about 50 ms after its acknowledgement.

**Tests.** `RevocationRecoveryTest`, `LostRevocationTest`.
