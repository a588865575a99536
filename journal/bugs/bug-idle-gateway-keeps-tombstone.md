# An idle cluster returned a deleted flow beyond its 10 minutes

**Found by** a model-made tester, on real processes.

**Symptom.** A flow still showed as `deleted` after 12 minutes.

**Cause.** The parent had purged it, but told the gateways only with the next change of a flow.

**Fix.** A purge alone causes a message of the feed.

**Cost.** One small message to each gateway for each step that only purges.

**Test.** `ChangeFeedTest.purgeWithoutAnotherChangeIsSentOnce`.
