# A lying parent replica can keep a restarted one from recovering (a limit)

- **Found by** the simulator, and listed by a model-made review.
- **Symptom:** a replica that restarts stays `RECOVERING` while one peer gives it no answer, or names a tip that it does not serve. If that liar also stops voting, the group stops.
- **Cause:** the restarted replica R may have an old disk, so it catches up with all three peers.
- **Why no fix is safe with four replicas:** suppose that two answers sufficed. An append commits on R, an honest A and the liar, while an honest B lags. R returns with an old disk,
  A is slow, and the liar and B both report the earlier tip. R, B and the liar then start a generation without the append. R receives the same when A is the silent liar
  and the other two are honest. Tolerating a liar and a forgetful replica together takes six replicas, or a counter that no disk can roll back.
- **Remedy:** `replica replace` for the liar, or `replica force-recovery`.
- **Test:** `RestartTest.restartedReplicaWaitsForAWithheldAnswerUntilTheOperatorActs`.
