# A flow that excluded a removed domain could not be put again

**Found by** a model-made tester, on real processes.

**Symptom.** After `network apply` removed a domain, an identical put of a flow with it in `exclude_domains` got 400, and the deployment's own export
could not be imported.

**Cause.** A put accepted only the IDs of present domains.

**Fix.** The parent's inventory keeps the IDs of removed domains, and a put accepts those too. It lacks those that 0.3.0 removed.

**Rejected design.** Refusing the removal. Excluding a carrier is the usual step before retiring it, and every such flow would need a new revision.

**Cost.** A new field in the inventory.

**Tests.** `NetworkChangeTest.flowMayExcludeARemovedDomain`; `InventoryUpdateTest.parentRemembersTheIdsOfRemovedDomains`.
