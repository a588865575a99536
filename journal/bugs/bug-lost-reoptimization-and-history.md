# A new generation lost a reoptimization, and the last entries of flow histories

**Found by** a model-made review of the manual, which listed both as limits.

**How it showed.** After 202, a new generation of the parent reported a reoptimization as having no flows left, although it had moved few or none.
The history of a flow that had just been rerouted or changed lacked those entries.

**Cause.** Both queues were only in the controller's memory. Histories were written when it was not busy, to keep a reroute fast.

**Fix.** A reoptimization is logged with its request, and checkpointed every second as a range of flow keys and the keys of named and moving flows.
The next generation continues it once all domains are reachable, or after 30 s, and an installed flow that cannot be examined is tried again. The first fix waited only for
the warm-up; on a busy machine the sessions opened later, and a model-made tester saw over 80% of 6,000 flows skipped. A busy controller logs the step's history entries
in records of up to 500, atomically with the flows, and merges those records later.

**Rejected.** Rewriting each history in the step of its change, which parses and encodes up to 12 entries for each rerouted flow.

**Cost.** A busy controller encodes each history entry twice, the first time during the reroute; that time is not measured. The counts of a reoptimization
may show a flow that moved in the second before a failover as unchanged.

**Tests.** `ReoptimizationFailoverTest`, `AccessTablesTest.historyOfABusyLeaderSurvivesItsFailure`.
