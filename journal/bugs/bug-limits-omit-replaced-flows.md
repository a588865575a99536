# `GET /v1/limits` omitted replaced flows, so an import was applied in part

**Found by** a model-made tester, on real processes.

**Symptom.** 2,000 flows of a dead switch were put again with another source. `flow_count` was 2,000 while 4,000 counted against the limit.
An import passed its check, stored 6,971 rows, and failed for 1,500.

**Cause.** The gateway counted its mirror, which lacks a replaced flow whose removal is unconfirmed.

**Fix.** The parent's reply has the count that its admission uses.

**Cost.** One more field between the parent and the gateways, which are upgraded together.

**Remaining limit.** The gateway still omits the `exclude_domains` of replaced flows when it lowers the limit. The check and the admission use the same limit, so no import is split by it.

**Tests.** `HeapLimitTest.usageCountsAReplacedFlowWhoseRemovalIsUnconfirmed`. `AdmissionIT.rejectsFlowsBeyondHeapsAndStartsAgainWithAllOthers` checks that the API shows the count.
