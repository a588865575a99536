# A batch's retry got the results of other requests

**Found by** a model-made tester, on real processes.

**Symptom.** A batch got 202, 412 and 202. After `network apply` had raised `host_mtu`, its retry with the same `Idempotency-Key` got 400, 202 and 412. A single stored put showed as rejected too.

**Cause.** The gateway checked each attempt's rates against its present `host_mtu`, and submitted only the remaining changes. It then paired those, by index, with the outcomes that the parent had stored for the first attempt.

**Fix.** The parent applies that rule. All of the gateway's own checks of a batch now depend only on the request's body.

**Cost.** None measured. Such a rejection takes a round trip to the parent.

**Test.** `DeliveryRulesTest.parentRejectsAPutThatIsTooSlowForTheHostMtu`.
