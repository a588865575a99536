# The retry of a refused flow loses capacity to a lower priority (open)

- **Found by** audits of large simulated cuts: [refused standbys](../order-of-rank.md#open), and [disconnected flows of priority 5](../shortages.md#a-window-of-negotiations). Model-made tests reduce it to three flows.
- **Symptom:** two refused flows wait for one link. When it is freed, the one with the faster rounds gets it, whatever its rank. A message delay of 20 ms in the urgent flow's source domain sufficed.
  After one cut, a disconnected flow of priority 5 thus stays without a path behind a standby of priority 1. Both had been refused for the hold of a third flow, which a domain then rejected.
- **Cause,** from the code: a retry for capacity holds nothing until it is agreed, and `UnresolvedDemand` omits a demand that has been refused. So no grant waits for it.
  That this explains the disconnected flows of the large cuts is likely, but not traced.
- **Tests:** two in `RetryOrderTest` are expected to fail. Their controls pass without the delay, and without the third flow's hold.
