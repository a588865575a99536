# A new fault hid under an acknowledged alarm

**Found by** a model-made tester, on real processes.

**Symptoms.** One interior link was repaired and another cut while the parent was paused, and the acknowledged alarm then
listed the new link. A domain that an operator had quarantined was proven to lie, and no alarm was raised. A second
quarantine's reason was dropped, and a long reason was cut at 300 of its 500 characters.

**Cause.** An alarm was raised anew only if its number of elements grew, and a trust alarm always had one. The parent kept the
first evidence of each kind, which bounds what a liar can store, and applied that to operators too.

**Fix.** An alarm carries a key for each element or item of evidence, and stores them. A key that it lacks raises a new alarm.
A domain's keys are keyed hashes, like its leg IDs, so the parent learns no interior name. Beyond 64 elements, the last key
covers all the rest, so any change among those raises a new alarm. An operator's new reason replaces the earlier one.

**Rejected design.** The time of a domain's latest fault is smaller than the keys, but a new leader of the domain would lose
it, and must then either raise every alarm again or hide a fault that came with the failover.

**Cost.** The parent can tell whether the same element fails again. An alarm that is active during the upgrade takes its keys
from the first report.

**Tests.** `OverviewTest` and `AccessTablesTest.acknowledgementCoversNoOtherElementAfterFailover`.
