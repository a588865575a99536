# A restore lost alarm events without a gap

**Found by** a model-made tester, on real processes.

**Symptom.** An alarm that was raised after the backup stayed raised at an export's receiver. Events that were not sent yet were lost, and no `gap` said so.

**Cause.** A restore skipped the audit log's sequences, but the alarm log issued the lost ones again.

**Fix.** The restored parent logs `alarm.reset` at a sequence above all lost ones, which gives the gap, and then raises the backup's active alarms again.

**Cost.** A receiver must handle the new type. A `cleared` for each lost ID would need a durable list of sent alarms on every gateway, and was not built.

**Test.** `ExportTest.restoreSendsAGapAndEndsTheLostAlarms`.
