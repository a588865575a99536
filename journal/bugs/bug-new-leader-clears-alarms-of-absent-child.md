# A new leader cleared the alarms of an absent child

**Found by** a model-made tester, on real processes.

**Symptom.** A domain with a cut link was paused, and the parent restarted. After 10 s, `interior_link_down` cleared. A region's failover did the same.

**Cause.** Children's alarms and port states are soft state, and the leader cleared whatever nobody had repeated.

**Fix.** While a child has `domain_unreachable`, no alarm with a subject below it clears. That condition also lists the boundary links on which the child has not reported, whose alarms stay too.
Regions pass on up to 128 of those for each domain. Quarantines and overcommitted links are exempt, since they can end without the child.

**Cost.** If such a link is repaired, its alarm lasts until the child returns.

**Test.** `AbsentChildAlarmTest`.
