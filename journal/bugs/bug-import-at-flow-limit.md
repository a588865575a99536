# At the flow limit, `flow import` refused a modification that the API accepts

**Found by** a model tester, on real processes.

**Symptom.** At the limit, an import that added one `exclude_domains` entry to a stored flow failed with "nothing was imported". The same PUT got 202.

**Cause.** The command counted every added entry against the limit. The parent always admits up to 32 entries of a stored flow.

**Fix.** Both use `FlowOverlay.exceedsExclusionAllowance`, and the command checks the limits only if one could reject a row. For such a file it still rounds the
entries up, because it does not know the remainder of the stored ones.

**Test.** `ScriptedGatewayTest.importAtTheLimitAddsAnExclusionToAStoredFlow`.
