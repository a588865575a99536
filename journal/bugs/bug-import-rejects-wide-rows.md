# `flow import` could not read an export of wide flows

**Found by** a model-made tester, on real processes.

**Symptom.** The import of 5,000 exported flows, each of which excluded 120 domains, got 413 and changed nothing.

**Cause.** The dry run and the upload divided the rows into batches of 5,000, and ignored the limit of 8 MiB.

**Fix.** Both use `Batches`, which also limits a batch to 2 MB.

**What failed.** A limit of 8 MiB ignored the gateway's 1,000,000 JSON tokens: 5,000 flows that each excluded 200 domains with short IDs got 400.
Six such dry runs in parallel would also exceed the gateway's 12 MiB of batches in progress.

**Cost.** The command encodes each row twice.

**Tests.** `BatchesTest.limitsTheBodySize` and `limitsTheTokenCount`.
