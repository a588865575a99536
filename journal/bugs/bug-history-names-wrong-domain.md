# A history showed a local path in the wrong domain

**Found by** a model-made tester, on real processes.

**Symptom.** After a put had moved a flow's source to another domain, the history showed its earlier local paths in that domain.

**Cause.** An entry had only the boundary links, and the gateway took the domain of a path without any from the flow's present source.

**Fix.** An entry with such a path stores the source's domain.

**Cost.** Two or three bytes in those entries. Entries that earlier releases stored still show the present source's domain.

**Tests.** `FlowHistoryTest.localPathKeepsItsDomainWhenTheSourceChanges`, `FlowApiTest.historyKeepsTheDomainOfALocalPathWhenTheSourceChanges`.
