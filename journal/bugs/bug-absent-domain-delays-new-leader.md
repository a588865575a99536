# A domain that stays away delays all updates of a new leader

Fixed for the group that plans the flow.

- **Found by** a model-made review.
- **Symptom:** after a failover, no flow was installed or rerouted for 1 s if any child was absent.
- **Cause:** the warm-up stopped all updates, so that no flow would be refused or diverted because a child was late.
- **Fix:** updates start once at most a quarter of the children, or one, are absent, and none has arrived for 50 ms. A flow that finds no path is not refused, but waits for the end of
  the warm-up. Reductions of hops wait as before; an update changes only routes of its own source, which has accepted the log. A recovery keeps the whole warm-up.
- **Cost:** a flow that is placed while a child is more than 50 ms late can get a longer path, as at any other time when that child is absent.
  Less urgent updates [still wait](bug-warm-up-overtakes-urgent-flow.md) for a flow that needs the absent child.
- **Tests:** `BystanderTest.absentDomainDelaysNoUpdateOfANewLeader` and `newLeaderRefusesNoFlowThatNeedsALateDomain`.

**Regions.** A region's new leader sent its Hello only after its warm-up, since it could not tell its parent to defer the refusals that a late domain caused.
[Now it can](../allocator-children.md#unknown-is-not-down). Test: `absentDomainDelaysNoUpdateThroughANewLeaderOfItsRegion`.
