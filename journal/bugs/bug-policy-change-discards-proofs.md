# A change of policy had every refused flow negotiated anew

- **Found by** a model-made review of the design.
- **Symptom:** beside a blackhole, its first exclusion ends after 5 s, in the middle of the retries. Simulated, 9,297 refusals then cost 31,300 rounds, and flows that fitted waited behind them. Any drain did the same.
- **Cause:** one version number covered all drains and exclusions, and a refusal with an older one was retried without its premises.
- **Fix:** that number is gone. A new drain changes nothing. The end of a drain or exclusion is a change of that link or domain, so each refusal is searched again locally, without avoiding it, and only a candidate starts a negotiation.
  A domain whose exclusion ends must discard its conditions, since it may have lied about them.
- **Cost:** none known. Not measured at full size.
- **Test:** `RefusalRetryTest.changeOfPolicyKeepsTheProofsThatItDoesNotAffect`, and `capacityThatIsFreedInAReleasedDomainIsUsed` for the new proof.
