# `flow import` could not read an export of wide flows

**Found by** a model-made tester, on real processes.

**Symptom.** The import of 5,000 exported flows, each of which excluded 120 domains, got 413 and changed nothing.

**Cause.** The dry run and the upload divided the rows into batches of 5,000, and ignored the limit of 8 MiB.

**Fix.** Both use `Batches`, which applies both limits.

**Cost.** The command encodes each row twice.

**Test.** `BatchesTest.limitsTheBodySize`.
