# The console's Release lifted a quarantine that it had not shown

**Found by** a model-made tester, in a browser.

**Symptom.** While the form was open, another client released the domain and quarantined it with the same reason. Release reported no conflict.

**Cause.** The console [ignored the times of evidence](bug-console.md), because a region's report changed them.

**Fix.** A region [keeps the time of the operator's decision](bug-quarantine-alarm-after-lost-disks.md), and the console compares the times to within 5 ms. It has no cost.

**Test.** `ConsoleIT.releasesNoLaterQuarantineWithTheSameReason`.
