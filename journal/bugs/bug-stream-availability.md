# A stream's report counted joins as outages, and a cut once for each receiver

**Found by** a model-made tester, on real processes.

**Symptom.** Five receivers joined a healthy stream, and its report had five outages. One cut gave three receivers a `path_failure_count` of 3.

**Cause.** A stream is as healthy as its worst receiver, and each receiver has its own record.

**Fix.** While some receivers forward and the others await their first path, the stream keeps its state. Failures of its receivers within 1 s count once.

**Cost.** Two cuts within that second count once too.

**Test.** `AvailabilityApiTest.streamHasNoOutageForANewReceiverAndOneFailureForACut`.
