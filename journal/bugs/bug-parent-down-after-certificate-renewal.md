# The parent stayed down after the renewal of expired certificates

**Found by** a model-made tester, on real processes.

**Symptom.** The parent's replicas restarted with expired certificates. After `certificate rotate`, none was ready within 90 s, and generations changed every 10 s.

**Cause.** A replica cached the endorsement of its tip until the tip changed. That signature had the expired key, so no leader could prove a base, and the tip could not change.

**Fix.** `Certifier.renewSignature` signs a cached statement again once the key has changed. It covers the endorsements and the complaint about a generation. Other signatures end with their generation.

**Cost.** Two comparisons of a certificate for each status.

**Test.** `RestartTest.groupThatRestartedWithExpiredKeysResumesAfterTheirRenewal`.
