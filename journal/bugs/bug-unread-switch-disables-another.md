# After a loss of state, one disconnected switch disabled a healthy one

**Found by** a model-made tester, on real processes with Open vSwitch.

**Symptom.** A domain started with empty disks, or was restored, while a leaf switch was disconnected. A switch with one flow to that leaf stayed unavailable: its other flows
did not reach their standbys, new flows were refused, and deletes stayed pending.

**Cause.** `RuleAdopter` adopted a switch only once all its legs could be traced, and nothing was written until then.

**Fix.** After 1 s it adopts the rules that can be traced. `RetainedRules` puts the others into the desired state as they were decoded, reserves the known links of their legs, and adopts
each when its trace is final. No new hop takes a retained hop's label. The Hello still lists the switch as unread, so the parent keeps the missing flows, their labels and their capacity.
The log keeps the switch as ahead, so the next leader repeats the adoption, and no record changes.

**Rejected on paper.** Presuming the leg works only if the unread switch is its last, and not for a stream, whose header only that switch has.

**Cost.** A flow with either path through the unread switch is retained whole: it does not reach its standby until both paths can be traced, and its delete at that source stays pending.
A retained rule's known links are reserved twice if the parent also reports its bandwidth.

**Test.** `RetainedRulesTest`.
