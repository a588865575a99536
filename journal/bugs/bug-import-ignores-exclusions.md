# An import with `exclude_domains` was applied in part

**Found by** a model-made tester, on real processes.

**Symptom.** 9,342 rows with one exclusion each, 20 below the flow limit, passed the dry run. The import stored 9,237, which was above the limit by then.

**Cause.** Exclusions count against the limit, but only once a gateway had seen them stored. Neither the command nor the parent counted those of the request.

**Fix.** Both count the exclusions that the changes add.

**Cost.** At the limit, an import that only adds exclusions to stored flows is refused, although the API accepts up to 32 for a flow.

**Tests.** `AdmissionIT.rejectsFlowsBeyondHeapsAndStartsAgainWithAllOthers`, `HeapLimitTest.exclusionsOfEarlierChangesInABatchCountAgainstTheLimit`.
