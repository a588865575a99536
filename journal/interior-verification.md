# Verification inside a domain

On Open vSwitch, a deleted ingress entry, two swapped cables, a dead access port and 100 ms of added latency each left flows `installed`
and `forwarding`, with no alarm. A spare bridge with a used datapath ID took the working switch's place.

## Check links and tables, not flows

| Option | Work for 6,000 switches and 120,000 flows | Why not |
| --- | --- | --- |
| A probe and two counters for each first leg and local flow | more than 120,000 probes a pass, and a counting entry for each local flow at its last switch | It names a leg, and the operator needs the link. Only the ingress has per-flow state. |
| A token and port counters for each link, and an audit of the tables | two tokens a link, one read a switch | Chosen. It misses a switch that drops packets despite correct tables. |

The first option was estimated, not built.

## Latency

Subtracting half of each switch's echo time from a token's flight assumes symmetric, steady control channels. That assumption made the
parent's audit move healthy flows. Message order gives a bound with no such assumption, and loses one round trip of resolution.

An overloaded software switch really does forward late, which no bound can exclude. Hence the comparison with the switch's other links, and the
noise floor. `LinkDetectorTest` delays half of all tokens on 400 links by up to 30 ms for an hour: runs of eight late tokens are then
common (1 in 256), and the noise floor is what rejects them.

## Loss

The difference of two counters moves by their difference in age times the rate, so it only selects links for closer measurement. The proof nests one
interval in another. Its price is a blind margin of two rounds of traffic, 5 s: loss of p needs 5 s / p. Counting lost tokens would be
independent of counters, but a switch may drop packet-ins under load, so tokens prove only total loss.

## Last resort, not drain

Treating a bad link as drained was the first plan. It would refuse a new flow, or a repair, whose only path loses 1% of its packets. So
each search runs without the bad links first, and again with them. A flow that is leaving such a link sets `excludes_impaired_links`, or
the domain would offer it the same leg, and the parent would never try another domain.

## Audits during changes

Discarding a read that a change overlaps would never audit a busy switch. The audit instead leaves out the rules that those changes touch. It repairs
by a full synchronization, because the "damage" may be the work of a newer leader, and the role request finds that out.

## Cost

`lab generate --domains 5 --switches 600 --flows 12000`, then `lab up`, on a shared 32-core machine with other load. Cores used, over 60 s:

| Processes | Before (03bf2fa) | After (ecde31f) |
| --- | --- | --- |
| All controllers and switches, two windows | 1.63, 1.63 | 1.47, 1.45 |
| Domain replicas, with the parent paused | 0.269 | 0.252 |
| Switches, with the parent paused | 0.019 | 0.025 |

In the controllers the cost is below the variation between runs. The switches' is 0.006 cores for 600. The full size was not measured.

With those domains and switches pinned to one core beside 24 busy loops for 150 s, switches timed out, and no link or table had a finding.
