# An interrupted `replica replace --host` could not be repeated

**Found by** a model-made tester that killed the command.

**Symptom.** The repeat left the former addresses in the peers, the gateways and the switches' configuration, and waited for the replica without end.

**Cause.** The repeat read the replica's rewritten `config.json`, took the new host for the former one, and moved nothing.

**Fix.** The moves are in `pending-moves.json` while the files are rewritten. `replica replace` and `site recover` complete them before they plan, and also list the files that had changed before the interruption.
The file is written after the keys are issued, so a host name that the authority rejects leaves no pending move.

**Test.** `DeploymentTest.interruptedReplacementIsCompletedByItsRepeat`.
