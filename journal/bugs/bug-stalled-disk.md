# A leader with a stalled disk stayed leader

- **Found by** a model-made tester, who blocked `fsync` in a domain's leader.
- **Symptom:** the same leader after 40 s, with 200 on `/readyz`, while new flows were refused. A test then showed that a candidate whose disk stalls blocks every election.
- **Cause:** heartbeats and the answers about a replica's state need no disk, and nothing timed the writes.
- **Fix:** `DiskWatchdog` times the requests that write, and probes Ratis's lock and the leader's flush index. After four election timeouts the replica
  ends its term, makes no calls, refuses those that vote or write, and is not ready. None of that takes Ratis's lock, which the stalled thread may hold.
  A parent replica is not ready after 3 s; its group commits without it, so it keeps its role.
- **Rejected:** stepping down whenever nothing commits, which would abort the repair of the only other replica. A periodic `fsync`, which costs every idle replica.
- **Cost:** one thread that wakes four times a second. A stall is noticed only once there is something to write, and the failover takes about 4 s.
- **Tests:** `DiskFaultTest`, and `RestartTest.leaderWithAStalledDiskIsNotReadyWhileItsGroupCommits`.
