# An older release opened directories that it could not read

**Found by** a model-made tester, on real processes. The parent's missing version was a known gap.

**Symptom.** After an upgrade from 0.2.0 and the documented way back, every leader of a domain threw, and the restarted switches forwarded nothing.

**Cause.** The domains' records had changed, but the format version of their directories had not. The procedure backed up only the parent.

**Fix.** A domain or region marks its directory as format 2 when it opens it, and its replicas speak a new protocol version, so no older
replica is sent newer records. The parent writes frames of version 3, and has that version in its `identity`. Releases 0.2.0 and 0.3.0
refuse all of these. The procedure backs up every group.

**Cost.** The replicas of a domain or region cannot be upgraded one at a time.

**Tests.** `marksTheDirectoryOfAnEarlierReleaseWithItsVersion` in `ReplicaTest` and in `DiskStoreTest`.
