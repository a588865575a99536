# A commit that kept paths sent a refused request under the earlier revision

**Found by** a model-made reading of the code, and shown in the simulator.

**How it showed.** A flow's put was refused, and the flow then lost one of its two paths to preemption. Its source received the refused request with the revision of the accepted one.
A source lists that request for an orphan after a restore, and repairs a local flow by it.

**Cause.** An `Ingress` had one revision for the request and for its paths, and the parent keeps only the latest request.

**Fix.** A commit that only reorders or withdraws paths has the latest request with its own revision, and `paths_revision` for the paths. A region passes both on.

**Cost.** A few bytes in those commits. The source learns the refused request, so an orphan has it, as the last that was acknowledged.

**Test.** `RefusedPutTest.withdrawalOfOnePathSendsTheRequestWithItsOwnRevision` saw two requests with one revision without the fix, with two and with three tiers.
