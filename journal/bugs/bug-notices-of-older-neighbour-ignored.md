# An upgraded domain ignored the failure notices of release 0.2.0

**Found by** a model-made tester, on real processes.

**Symptom.** During an upgrade from 0.2.0, a cut inside a domain of that release left an upgraded source on the broken path, although its standby worked.

**Cause.** A notice must carry the receiver's token and time, so that a late one fails no repaired route. Those of 0.2.0 have neither, and counted as late.

**Fix.** A notice with neither is accepted. No later release sends one, and a liar gains nothing: it can date any notice.

**Cost.** A late notice of a 0.2.0 neighbour can fail a repaired route, as it did in that release.

**Test.** `IngressTest.switchesOverOnTheUndatedNoticeOfRelease020`.
