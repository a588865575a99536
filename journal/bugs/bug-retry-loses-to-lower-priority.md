# The retry of a refused flow loses capacity to a lower priority (open for standbys)

- **Found by** audits of large simulated cuts: [refused standbys](../order-of-rank.md#open), and [disconnected flows of priority 5](../shortages.md#a-window-of-negotiations). Model-made tests reduce it to three flows.
- **Symptom:** two refused flows wait for one link. When it is freed, the one with the faster rounds gets it, whatever its rank. A message delay of 20 ms in the urgent flow's source domain sufficed.
  After one cut, a disconnected flow of priority 5 thus stayed without a path behind a standby of priority 1. Both had been refused for the hold of a third flow, which a domain then rejected.
- **Cause:** a retry for capacity holds nothing until it is agreed, and `UnresolvedDemand` omits a demand that has been refused. So no grant waits for it.
- **Fix, for disconnected flows:** until its refusal is final, such a flow's retry holds at once. `RetryOrderTest.disconnectedFlowThatHasMetAHoldPrecedesAStandby` failed without it.
- **Open:** the retry of a standby, or after a final refusal. Its test in `RetryOrderTest` is expected to fail.

Single simulated runs of `wolders` with its changes, messages of 50 ms and no CPU time. Two figures are two seeds. *Late* flows fit and are refused or pending.

| Retries that hold at once | Fiber cut without plans: late after 2 s; inversions after 5 s | Carrier cut: late after 3, 5 and 7 s | Its disconnected inversions | Kept |
| --- | --- | --- | --- | --- |
| None | 406, 458; 111, 63 | 838, 869; 211, 11; 0, 0 | 1, 0 | |
| Those of disconnected flows | the same run | 1,232, 952; 378, 129; 0, 0 | 3, 0 | yes |
| Also those without a path after a final refusal | | 1,465; 395; 0 | 2 | no |
| All | 231, 238; 88, 43 | 1,175; 571; **328** | 1 | no |

The kept rule shows no gain at that size, and may cost some late flows. So the remaining disconnected inversions there, all of priority 1, have another cause.

The last row passes both small tests and helps the fiber cut. But after the lost carrier its retries keep making each other's proofs lapse, and 327 flows were still late after 8 s.
A limit on the number of refusals would separate the two cases only for this workload.
