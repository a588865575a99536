# An acknowledged put ends refused as `orphan`

**Found by** a model-made tester, on real processes.

**How it showed.** After a restore, and while the source domain was down, a put of the stored request got 202. When the domain returned, its later entry superseded the flow.

**Cause.** An unchanged put got a new revision only if the flow was already known to be superseded.

**Fix.** It gets one whenever the flow is unsurveyed and its revision is from before the loss.

**Cost.** Such a put moves its flow once, without loss.

**Test.** `RestoredRequestsTest.unchangedPutOutranksAnOrphanThatIsListedLater`.
