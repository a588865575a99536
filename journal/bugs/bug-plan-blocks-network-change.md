# A contingency plan blocked the removal of an unused link

**Found by** a model-made tester, on real processes.

**Symptom.** `network apply` refused to remove a link with "flows still use the elements", although no flow did.

**Cause.** A domain counted all its stored legs and hops, including the dormant ones of plans.

**Fix.** It counts only the legs of hops with a rate, of ingress paths, of retiring paths and of activations. The change deletes the plans' legs and hops on
a removed or modified link, so the parent plans those entries again.

**Cost.** None.

**Test.** `DomainUsageTest`.
