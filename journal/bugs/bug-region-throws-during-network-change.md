# A region threw while its parent had a link that it lacked

**Found by** a model-made tester, on real processes with three tiers.

**Symptom.** While `network apply` added or removed a link between regions, their leaders failed at each new session. After an interrupted command,
that did not end.

**Cause.** The region means to ignore outside costs with an unknown port, but the message of that exception looked up the outside domain, which has no entry.

**Fix.** The message names the region. A randomized test now gives one group another inventory than the others, under requests, plans and a cut. It
found no further exception in 498 seeds.

**Cost.** None.

**Test.** `NetworkChangeTest.groupsWithDifferentInventoriesKeepWorking`.
