# A notice of failed routes could exceed `host_mtu`

**Found by** a model-made review of the documented filters. It was not run on real switches.

**Symptom.** With a `host_mtu` below about 1,220, a notice of many failed routes exceeds what a boundary link must pass, and its filter drops it. Their sources would then select the standbys only on the parent's word.

**Cause.** A frame had up to 400 labels at any MTU.

**Fix.** Their number follows `host_mtu`: 125 at 576 bytes, and still 400 from 1,400 bytes on.

**Test.** `NeighbourChannelTest.noticesFitTheHostMtu`.
