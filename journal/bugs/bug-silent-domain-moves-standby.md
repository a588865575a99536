# A switch without tables has a working standby in its domain replaced

This was fixed later, and the test [passes unchanged](../replaced-tests.md#pinned-tests-that-asked-for-more-than-the-promise).

- **Found by** a three-tier seed of the simulator with frequent losses of disks, at e6f439c7. Its number was not recorded, so the test was written from [its description](../simulator-coverage.md#seeds-with-frequent-losses-of-disks).
- **Symptom:** a switch restarts while it is disconnected, and drops its packets. Another flow's standby, which crosses the domain in a working switch, is replaced make-before-break (`FAIL_STATIC`).
  Two tiers suffice, and no disk has to be lost. In 72 scripted runs in which that path was the flow's active one, it stayed.
- **Cause:** every transit route of the domain that carries data crosses that switch, so `BlackholeDetector` finds the domain silent. It then impairs all its transit routes, except on legs that deliver.
  A standby carries no data, so its leg never counts as delivering.
- **Attempt, not landed:** impair only if the domain is suspect for another reason (`isCulprit` in place of `trust.isSilent`). The test then passes, which confirms the cause, and so do `BlackholeTest`, `DetectionTest`
  and `CulpritSetTest`. But by the code, a real blackhole with too few routes to become suspect would then keep the standbys that cross it, against [`controller.parent.detection`](../../controller/src/main/java/io/bulkhead/controller/parent/detection/package-info.java). That is worse than a needless move.
  The domain's word that a switch was disconnected cannot excuse it, since a liar would say the same.
- **State:** open.
- **Test:** `SilentDomainTest.standbyThatAvoidsTheSwitchIsNotReplaced`, expected to fail.
