# A group waits if the peer that recorded a stop crashes (a limit)

- **Found by** a model-made tester.
- **Symptom:** follower R stops with SIGTERM, and B records that. B crashes, R starts, and R and A elect no leader until B returns or recovery is forced.
- **Cause:** only B can vouch for R's disk: see [the design](../raft-orderly-restart.md).
- **Why no fix is safe:** suppose that either peer could vouch. In a second history, A is cut off after the stop. R returns through B, they acknowledge a write,
  B crashes, and R starts from a copy of its disk as of the stop. R's disk and all that A has received are the same in both histories, so a rule that resumes
  in the first loses an acknowledged write in the second, with only one old disk.
- **Rejected:** a lease that B must outwait before it vouches. A would have to know that B died within it, and a reset connection does not prove that.
- **Tests:** `OrderlyRestartTest.groupWaitsForThePeerThatRecordedAStopUntilItReturnsOrRecoveryIsForced`.
