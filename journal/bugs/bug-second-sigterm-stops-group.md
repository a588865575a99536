# A second SIGTERM during a start left a group without a leader

**Found by** a model-made tester, on real processes of 0.5.0, in the parent and in a domain.

**How it showed.** With one replica down, another was stopped in order, started, and stopped again before it was ready. After its next start the group waited for the absent replica.

**Cause.** A start uses up the record of the last orderly stop, and a process wrote a new one only after its recovery. The shutdown hook was also installed only after the start.

**Fix.** A process that has not recovered has promised nothing, so it passes the record on.

- In a Raft group, it gives the record back to the peer that has it, raised to its own term and last entry.
- In the parent, it adds its incarnation to the record on its disk. A peer now names the last 33 incarnations that it has heard from, and vouches if all after the recorded stop are in that list.
  Only replacing the recorded incarnation would be unsafe: the interrupted process may itself have started from an old disk.
- The hook is installed first, and waits for the start.

Delaying the stop until the recovery has ended was rejected, since a paused peer would outlast any timeout.

**Cost.** A signal during a start takes effect after it. The parent's record survives 32 interrupted starts in a row. The record on disk has a new field.

**Tests.** `OrderlyRestartTest.orderlyStopDuringARecoveryNeedsNoOperator`; `RestartTest.orderlyStopsDuringAStartNeedNoOperatorWhileAReplicaIsLost` and `orderlyStopOfAnUnrecoveredProcessDoesNotVouchForItsOldDisk`. The tester's script passes.
