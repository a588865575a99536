# A restored `down` lasted for as long as no child reported

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** All controllers stopped, a down access port was repaired, and only the parent started. After 45 s the flow delivered every packet, and was still `down`.

**Cause.** The [restored health](bug-restart-shows-ok.md) ends only after a child's report, and `down` outranks `unknown`.

**Fix.** If the grace period ends without any report, a restored `down` becomes `unknown`.

**Cost.** One more scan of the flows with restored health.

**Test.** `RestoredHealthTest.downFlowBecomesUnknownIfNoChildReports`.
