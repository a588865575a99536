# An import that meets another client's change is applied in part

**Open.** Found by a model-made review of the manual's limits.

**Symptom.** Another client takes a row's match, or the last room under a flow limit, between the validation and the upload. The import fails and names that row, and its other rows stay.

**Cause.** A batch applies each change by itself.

**Attempt, undone** (8b49b75f). The command reverted its accepted rows, each on condition of the revision that it had got, and not while there might be orphans.
A model-made tester then lost an acknowledged flow on real processes, twice in two runs: another client had put the same request as one of the rows. An equal put keeps the revision, so the precondition held, and the import deleted that flow.
No client can see such a put, and a lost request is worse than a partial import.

**What a fix needs.** A batch that the parent applies whole or not at all, which is a new feature of the API. It would not cover a file above 5,000 rows.

**Test.** `ScriptedGatewayTest.importThatMeetsAConflictDeletesNoFlow` guards against that attempt.
