# A switch that never connected kept a deleted flow's hop in the next domain

**Found by** a model-made tester, on real processes with Open vSwitch. The [fix for old disks](bug-old-disks-behind-disconnected-switches.md) caused it, and no release has it.

**How it showed.** One switch of west had never connected, and the parent restarted once. A flow from west to east was deleted while east's controllers were stopped.
East kept the hop, and a drain of the link stayed `draining`, until that switch connected.

**Cause.** The log records a domain's unread endpoints both when it began empty and when it is unverified. A new leader cannot tell which, so it marked west, and kept every excess hop that began there.

**Fix.** Such a leader removes an excess hop whose label is among the last sixteenth of the label space that the log has issued. A leader that marks the log unverified skips further than that,
so the labels of lost routes are outside that range for its successors. A leader that has skipped labels itself exempts none.

**Limits.** The hop still stays if its label was issued just before a crash and never logged, if it is older than that range (49,000 labels with regions, 65,000 without), or under a leader that has skipped labels.
After three or more skips the counter can have wrapped, so that a lost label is in the range. These follow from the code, and were not run.

**Test.** `UnverifiedLogTest.switchThatNeverConnectedKeepsNoHopOfADeletedFlow`.
The tester's script passes on the fixed build (one run).

What this left open was closed by [one rule for lost state](../orphans.md), which replaced the mechanisms above.
