# Admission control and flow limits

**Problem.** Version 0.2.0 evicted stored replies by size. Under `lab overload` with 1,500 flows it acknowledged all 4.8 million changes of a minute; 925,000 of 1,395,000
repeated changes got another reply, and every flow ended at a revision that no first attempt was told of. Nothing bounded the number of flows.

## Replies

A reply now stays for 15 minutes of the parent's running time, and a full cache refuses new work. An accepted change takes one byte, as a difference of revisions, so the limit is
far above what the parent can apply. Wall time was rejected: an outage would expire the replies just when clients retry.

## Overload

120,000 flows in 8 domains, one minute a run, on virtual machines of 8 vCPUs. No repeat got another reply in any of these.

| Build | Machines | Offered | Acknowledged | Parent leaders deposed | Parent's live heap |
| --- | ---: | ---: | ---: | ---: | ---: |
| 0.2.0 | 1 | 0.83 million | all | 0 | 1,717 MiB |
| A window of 10,000 changes in each gateway, and encoded audit records | 1 | 1.3 million | 0.34 million | 0; one domain held an election | 776 MiB |
| Surplus batches also refused unparsed | 9 | 4.5 million | 1.1 million | 0 | |
| The same, with a full collection forced on one parent replica after 80 s | 9 | 5.0 million | 1.1 million | 1, probably from that collection | 1,029 MiB |
| The same, undisturbed, twice | 9 | 5.8 and 5.5 million | 1.1 million each | 0 | up to 1,462 MiB |

One machine cannot offer the full rate, because the client competes with 30 other JVMs.

**Unexpected.** A test that sends 1.5 million changes to one flow ran 512 MiB replicas out of memory. The store's mirror held up to 200,000 writes, and a batch's audit record is one write.
The mirror now also counts appends, and audit records and histories are kept encoded.

The initial load of 120,000 flows got no 429. Alternating on three machines, it took 44.2, 44.1 and 45.7 s before these changes, and 42.8, 43.5 and 44.2 s after.

## Flow limits

| Option | Result |
| --- | --- |
| Each replica checks its own heap | The replicas would diverge. |
| `max_flows` in the network file | It can disagree with the heaps, and a large 0.2.0 deployment would need a new setting. |
| Replicas tell the gateway their heap limit, and it puts the resulting limit into each request; children state theirs in the Hello | Chosen. Both are ordered inputs. |

A flow's live size was 4.3 KiB in the parent, 2.3 KiB in its source domain's leader and 1.2 KiB in a gateway; a region's was not measured. The budgets are about three times that.
At the default limit of 218,453 flows, a parent replica held 730 MiB, and 1,485 MiB after a restart. That restart took 119 s on one machine, because sessions timed out while the
parent worked through the Hellos.
