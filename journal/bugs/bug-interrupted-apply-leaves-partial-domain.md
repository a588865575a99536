# An interrupted `network apply` left a new domain half written

**Found by** a model-made tester, on real processes.

**Symptom.** After SIGINT, the repeated command printed "Applied.". The new domain had no OpenFlow authority, so its switches trusted the network's, and the gateways lacked its addresses.

**Cause.** A group counts as written once its administrator has a `config.json`. That file came before the switches' directory, the authority and the gateways' configurations.

**Fix.** The administrators' configurations are written last. A repetition writes an incomplete domain again.

**Cost.** The repetition takes new ports for a replica whose directory the first attempt had written.

**Test.** `DeploymentTest.domainIsAbsentUntilAllItsFilesAreWritten`.
