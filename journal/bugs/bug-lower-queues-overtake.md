# Lower queues overtook higher ones

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** All 40 later frames of two lower queues left before queued frames of priority 7.

**Cause.** HTB serves each class's own rate and burst (8 kbit/s and 1,600 bytes) before any class borrows, whatever the priorities.

**Fix.** An outer HTB with one class limits the link. Its child is a second HTB whose classes never reach their rates, so it serves them by priority alone.

**Failed attempts.** With a rate of 8 bit/s and a burst of 1 byte, each class still sent one frame out of turn after an idle time. The `prio` qdisc
would do, but the test machine's kernel lacks it.

**Cost.** Existing links need the new `tc` commands.

**Test.** `OvsQueuesIT.lowerQueueWaitsForAllFramesOfHigherOne`.
