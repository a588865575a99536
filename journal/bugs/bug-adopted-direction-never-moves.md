# A drain never moved a bidirectional flow after a restore

**Found by** a model-made check of clients' histories, on real processes. The drain showed `draining` for 80 s, with one moving flow and none blocked.

**Trigger.** The flow was rerouted after the backup, the parent was restored, the destination's domain had empty disks, and the orphan was discarded.

**Cause.** The adopted reverse direction had no revision. Compliance tested only that of the forward direction, so nothing replaced the paths, and a move needs both.

**Fix.** A flow is compliant only if both directions were placed for its revision. It gets new paths make-before-break, as it did when the source's domain had lost its disks.

**Cost.** One update of such a flow.

**Test.** `AdoptedDirectionTest` failed for the destination's domain without the fix.
