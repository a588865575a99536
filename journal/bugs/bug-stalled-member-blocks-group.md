# A group member that needed a blackhole kept another member refused

- **Found by** seed 920175 of the simulator (`FULL`, three tiers) at e6f439c7.
- **Symptom:** a member of a diversity group stayed refused with `no_diverse_path`, although no other member had a path, and it could avoid the liar.
- **Cause:** the other member needed the liar, and each of its updates timed out after 1 s. Its next update had the higher rank, and began in the same step. So it always had a prepared path,
  which the first member had to avoid.
- **Fix:** a refused member whose update has just ended lets a queued member that has waited longer go first (`PlanningQueue`).
- **Cost:** such a member waits up to 250 ms, and a member of lower priority can take the links that it keeps failing to use.
- **Test:** `FalseRefusalTest.memberThatNeedsABlackholeDoesNotBlockItsGroup`. The seed passes at e6f439c7 with this change alone.
