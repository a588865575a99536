# A put deleted a renamed flow without an audit entry

**Found by** a model-made reading of the code, and shown in the simulator.

**How it showed.** After a restore, a put took over an orphan whose match a stored flow had under another ID. That deleted the stored flow, and the audit log had only the put.

**Cause.** The audit record was built from the request's changes, not from what they caused.

**Fix.** An outcome lists its side effects, and the record has them before the change, with the same actor.

**Test.** `RestoredRequestsTest.putThatDeletesARenamedFlowAuditsTheDelete` had only `flow.put` without the fix.
