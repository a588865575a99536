# `lab up` refused a lab that an earlier release had stored

**Found by** a model-made check of 0.5.0.

**How it showed.** "holds a lab for another network", with the same workload.

**Cause.** Since 0.5.0, a workload's `capacity_mbps` is what flows may reserve, and the lab's links are faster. Earlier labs stored it as the line rate. The name of a field that 0.2.0 stored had also lost its alias.

**Fix.** The stored network may have either meaning. Such a lab keeps its line rates, as a real deployment does until `bulkhead upgrade`.

**Cost.** None.

**Test.** `LabDirectoryTest`.
