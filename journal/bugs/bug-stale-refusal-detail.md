# A refusal kept its first detail

**Found by** a model-made tester, on real processes.

**Symptom.** A cut raised a refused flow's least latency from 2 to 9 ms, and its `detail` still said 2 ms after 90 s.

**Cause.** The parent and the domain replaced a refusal only if its reason changed.

**Fix.** Both compare the whole refusal. A new detail is published as an event, but adds no entry to the flow's history.

**Cost.** One more record and event for each retry whose detail differs.

**Test.** `RefusalDetailTest`.
