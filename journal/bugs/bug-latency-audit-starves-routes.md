# With more than 16 slow routes, the others were never audited

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** A boundary link of 24 routes gained 60 to 140 ms, against bounds of 20 ms. Eight flows were still `ok` after 150 s.

**Cause.** An audit takes 6 s, and a pass starts every 5 s. Each pass put the routes under audit at the head of the queue, so they kept all 16 slots.

**Fix.** A route that is being audited, or has been since it was last fast, joins the tail.

**Cost.** Slow routes share the slots, so finding a varying delay, or a repair, takes longer in proportion to their number.

**Test.** `LatencyAuditTest.repeatedAuditsStarveNoRoute`.
