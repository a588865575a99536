# Removing the known weaknesses

`docs/security.md` listed weaknesses that another design could remove. Each got a test first, which was run on the old code.

| Weakness | Before | Design | Test |
| --- | --- | --- | --- |
| One probe meter for each entry port | A bystander's new route was not installed after 100 ms | A last hop writes its label into the source address. Once a port is busy, each further probe gives its route a meter. | `ProbeFloodTest` |
| Late port failures were free | 1,484 scans of a link in 2 s | A token for each visited route | `ReportCostTest` |
| An allowance at each parent replica | 180,000 messages of three sessions in 60 s, now at most 80,000 | One more allowance, after ordering | `ReplayTest` |
| A replica's flood of a child | 100,000 fields in one message were decoded | 32 fields, and an eighth of the rate | `ReplicaFloodTest` |
| A child deposed its region's leader | A handover | A follower relays the session | `ChildRelayTest` |
| A revoked key signed the store | The forged tip was fetched | Never accepted; a third signature on each tip | `QuorumRulesTest` |
| The latency audit | It missed 280 ms; 40 ms behind slow ordering or with leaked nonces; and the newest of 901 routes for 7 s | Samples of 3 s, the replicas' clocks, secret probes, a pass over legs | `LatencyAuditTest` |

## Options

**Probe meters.** A permanent meter for each route would add an entry and a meter to each reroute, and a meter to each sweep. A
meter on demand costs one `set_field`. It also ended the rule that counters verify a route after 1 s, which committed flows to an untested last leg.

**The revoked key.** The documented remedy was to wait for `force-recovery`. Alone, that left 13 of 1,000 simulated power losses with one
replacement waiting for an operator. With the third signature none waited. An earlier entry rejected three signatures as an extra round. But a commit waits for a third
replica anyway, and the signature needs no check until a recovery uses it: a false one costs only progress. A tip still has two while a peer copies entries.

**The handover.** Never handing over for one child would leave an honest child without its region for a whole partition. A relay over
TCP would need the leader's address for children, which no follower's configuration has. So the leader polls over its Raft connection.

**Clocks.** Synchronized wall clocks would turn a skew into false findings. Each parent replica's own clock gives a lower bound with no such assumption.
The nonces that verify new routes stay public: a secret would add a message to each reroute, and forging one gives a domain on the route no more than dropping its data.

**The upgrade.** A contract from the child's first Hello would need no operator, but a domain that is already compromised would choose its own.
`bulkhead upgrade` replaces the two manual commands.

## Not built

A ceiling on the sum of a domain's legs. A ceiling for each pair of ports bounds little, since all pairs share the interior. Minimum cuts
would bound it, but they need their own reservations, refusals, retries and plan overlays, and disclose more of the interior. Every flow that this lie harms crosses the liar.

A later look, by reading only, found three more obstacles. `Reservations` could charge each cut as it does a link, but it still counts failed and draining paths that a domain has freed, so an honest
domain would be refused after a cut. A region's cuts do not follow from its members' widest paths. And first legs, last legs and local flows use the same interior at places that no contract names, so a liar could still overbook it.
