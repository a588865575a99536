# A parent of 512 MiB refused a token's batches earlier than 0.5.0

**Found by** a rerun of a model-made regression script, on real processes.

**Symptom.** One client repeated a batch of 2,000 puts with a stale `if_revision`. After 619 batches in 100 s, that token's batches got 429, with the alarm `reply_limit_reached`. 0.5.0 took all 800.

**Cause.** The stored replies [shrink with the heap](bug-modifications-exhaust-small-parent.md), to a quarter at 512 MiB, and each of these rejections took 10 bytes.

**Fix.** A rejection that differs from the one before only in its detail stores nothing else, and takes 7 bytes. Earlier replies decode as before.

**What remains.** The limit itself, which protects the heap: by calculation, that token gets 429 after about 880 such batches in 15 minutes, against about 2,480 with 0.5.0 or with 2 GiB.

**Test.** `AccessTablesTest.storesOnlyTheDetailOfARejectionThatRepeatsTheOtherFields`.
