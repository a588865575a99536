# The 4,097th endpoint of a switch disabled its domain

**Found by** a model-made tester, with `network apply`.

**Symptom.** The domain stored the inventory, and then each leader threw at its start: 596 terms in two minutes. No leader stayed to take the previous inventory.

**Cause.** The key of a plain flow's rule has 12 bits for its source, and only a leader's start checked that.

**Fix.** The limit is gone: the flows of further endpoints get a hashed key, as flows with classifiers do. A check in `network apply` would have left a stuck domain stuck.
The constructors of a domain's layout and tables have no other check of an inventory's size.

**Cost.** None. Keys exist only in a leader's memory.

**Test.** `LargeStateTest.switchForwardsFromMoreThan4096Endpoints`.
