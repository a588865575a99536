# A flow stayed `pending` after its former source had returned

**Found by** a model-made tester, on real processes.

**Symptom.** While a stream's source domain was paused, three puts changed its source and its receivers. After the domain's return the flow stayed `pending`, and its delete never ended.

**Cause.** A receiver's delete waits for the request's earlier deletes. A later put superseded the earlier one, and a superseded flow woke only its own successor.

**Fix.** The end of any delete has every flow of its request checked again.

**Cost.** None measured.

**Test.** `StreamReceiversTest.deleteThatWaitsForASupersededReceiverEnds`.
