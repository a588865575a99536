# A flow inside one domain kept paths that broke its rules, and showed `ok`

**Found by** model-made tests of containment and of the operator's tools, on real processes.

**Symptom.** After `network apply` raised a latency or added an SRLG, a flow stayed `installed` if the parent had placed one of its paths and the domain the other. A flow that was rightly refused became `installed` after its domain's restore.

**Cause.** The domain checked only flows whose paths it had all placed, and only when it read its store. The parent checked only its own paths. It also ignored the domain's refusal unless the domain had placed the active path.

**Fix.** The domain checks all paths of a delegated flow that stay inside it, whoever placed them, at every change of the flow. Its refusal counts if it has placed either path.

**Test.** `RepairInServiceTest`: `pathsOfTwoTiersAreCheckedTogether`, `flowStaysRefusedWhenItsDomainAdoptsIt`.
