# A released liar's wrong legs stayed installed

- **Found by** seed 11157785 and a model-made review.
- **Symptom:** after the release, a flow stayed `installed` although its first leg left by the wrong port, or its two paths shared a switch inside the liar.
- **Cause:** no probe crosses a first leg, and an inspection asked about each leg alone.
- **Fix:** an inspection names the port by which a first leg must leave, and for a standby the active path's legs in the same child. The child answers with one bit, and the path is replaced.
- **Rejected:** opaque IDs of each leg's links and switches, from which the parent could rebuild the interior.
- **Cost:** larger inspections, since the legs of standbys are no longer merged across flows. A region also compares the domains of the two paths.
- **Tests:** `LiarReleaseTest.wrongFirstLegIsRepaired`, `legsThatShareASwitchAreFound`, `legsThatShareADomainOfARegionAreFound`.
