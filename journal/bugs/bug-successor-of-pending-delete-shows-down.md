# A flow with the match of a pending delete showed `down` while its packets arrived

**Found by** a model-made tester, as a lead. The simulator repeats it.

**Symptom.** A flow was deleted while its source domain had no controllers, and one with another ID took its match. That flow showed `down`, `not_installed`, although the old entries delivered its packets.

**Cause.** An unreachable source made a flow `unknown` only once that flow had been committed.

**Fix.** It also does while a flow with the same match awaits its removal.

**Cost.** An index of the pending deletes by match.

**Test.** `RestoredHealthTest.flowWithTheMatchOfAPendingDeleteIsUnknown`.
