# One silent domain stopped the parent for 5 s during an activation

**Found by** seed 940024261 of the profile `FULL`: a flow of an isolated domain still showed `ok` after 5 s.

**Cause.** An activation suspends the update engine, and waits for a domain for a third of a deadline and four times the lag of most children. The parent measures no lag meanwhile.
So after a silence of 1.4 s that most domains had shared, it waited 5 s for one that stayed silent, and did nothing else.

**Fix.** Once fewer than half of the children owe their Ready, those have one deadline.

**Not chosen:** to let the allowance decay during the wait. That shortens the wait of every large activation, which has little margin on a slow machine.

**Cost.** If most children lag by over 170 ms, the entries of one that is a second later than they are get negotiated, and might have been activated before.

**Test.** `PlanContainmentTest.pastLagOfMostDomainsDoesNotProlongTheWaitForOne` took 5,135 ms without the fix, and takes 1,040 ms.
