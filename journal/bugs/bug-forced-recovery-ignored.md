# A forced recovery had no effect

- **Found by** a model-made tester.
- **Symptom:** a leader answered a recovering replica and was then lost. `replica force-recovery` exited with 0, and the group never resumed.
- **Cause:** the recovery used every answer since the start, so it waited for an entry that only the lost leader had.
- **Fix:** a forced recovery takes its log bound only from the peers that still answer.
- **Cost:** none.
- **Test:** `ForcedRecoveryTest.answerOfAPeerThatIsLostSinceDoesNotBlockTheRecovery`.
