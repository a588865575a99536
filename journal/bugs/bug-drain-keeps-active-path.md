# A drain did not activate the standby of a refused flow

**Found by** a model-made tester. A diverse flow had a refused modification, and a link of its active path was drained. The traffic stayed on that link.

**Cause.** The exchange of roles required a flow that is compliant with its latest revision, although it changes no path.

**Fix.** Any blocked flow with two valid, aligned paths exchanges them.

**Cost.** None.

**Test.** `DrainProgressTest.flowWithARefusedModificationActivatesItsStandby`.
