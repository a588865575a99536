# A `latency_bound` refusal shows `no_path` after a region's failover (since fixed)

**Found by** a model-made tester, on real processes.

**Symptom.** A flow whose bound no path meets showed `no_path` for over 40 s, while other flows between its endpoints were installed. In the simulator the reason was right again after about 70 s.

**Cause, by reading.** The flow is retried while the region's new leader has no session with the source domain. The proof of that refusal holds until elements within the
flow's bound have changed at both of its ends. It shows that the flow does not fit, but not that its reason still holds. So only the refusal's expiry corrects the reason.

**No fix was tried.** Retrying every `no_path` flow after a change at either end would charge the retry budgets after a large partition, and delay flows that fit.
That needs runs at full size. The flow is rightly refused meanwhile.

**Test.** `RefusalReasonTest.latencyBoundIsTheReasonAgainAfterAFailoverOfTheSourceRegion`, which is expected to fail.

[The allocator](../allocator.md) has since replaced this scheduling, and the tests pass.
