# A healthy domain raised `domain_unreachable`

**Found by** a model-made tester, on real processes.

**Symptom.** 3 of 5 runs of `network apply` for a device's MAC address raised the critical alarm for about a second.

**Cause.** A domain opens a new session after a change of its inventory, as after an election. The alarm's condition was the absence of a session, which is sampled each second.

**Fix.** The condition starts after the 1.5 s for which the parent already lets a child fail over. A region's new leader does not wait for a child that it has never heard, since the top group would clear the alarms of one that is really absent.

**Cost.** A real loss raises the alarm 1.5 s later. The domain's state still shows `unreachable` at once.

**Test.** `AbsentChildAlarmTest.onlyADomainThatStaysAwayIsUnreachable`.
