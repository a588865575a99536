# Restarts and restores of the parent without an operator

[`agreement`](../agreement/src/main/java/io/bulkhead/agreement/package-info.java) describes the result.

## An orderly restart beside a lost replica

The first design let any two peers vouch that the disk is the one of the last stop. That is unsafe. The replica can recover through
the liar and one honest peer, commit with them, return with the old disk, and be vouched for by the liar and the other honest peer.
`generations.pml` finds this with `ANY_VOUCHER`. The last write therefore names its two vouchers. No stop message is needed: each
peer only says which process of the replica it heard from before the present one.

## A replacement after a power loss

The last tip may be on one disk, with the replaced key's endorsement. The others can neither prove it nor drop it, since a liar may have
helped to commit it. Three signatures on every tip would avoid that, but would add a round to each commit; it was not built.
Accepting revoked keys at every start would let an attacker combine keys stolen years apart. A replica then accepted the keys that
were valid when it last ran, while three replicas were recovering. [Three signatures](known-weaknesses.md) have since replaced that.

## Restoring twice

The backup's generation plus a constant is the same at each restore, and children refuse a generation below the last that they saw.
The time never repeats, but differs among the four restores, so restored replicas follow the highest.

## What one ordered hop is made of

This was measured with temporary timers, and nothing was changed. The workload was `lab generate --domains 5 --switches 40 --flows 150`,
scenario `fiber-cut`, on five machines of 8 cores that each ran all variants. So small a lab runs only the C1 compiler.

| Part, at the leader | Range of the five p50, ms |
| --- | --- |
| I/O thread to agreement thread | 0.3 to 0.7 |
| Waiting for a batch | 0 to 0.7, but 4 to 7 at p90 |
| Proposal to delivery | 2.3 to 3.7 |
| Execution | 0.5 to 0.7 |
| Append to commit, with 1.0 to 1.4 for the disk | 3.2 to 4.4 |

An output that depends on a write then needs a second batch, in which the leader announces the commit.

| Variant | Request to acknowledged: median p50 (range), ms | Request to installed | Batches in 5 s |
| --- | --- | --- | --- |
| As it is | 34 (28 to 41) | 120 (93 to 145) | 552 |
| A burst of 64 batches | 42 (27 to 61) | 139 (91 to 204) | 532 |
| No `BatchPacer` | 26 (24 to 48) | 85 (72 to 162) | 767 |
| Commit callbacks at once, with the outputs held | 30 (20 to 44) | 118 (84 to 181) | 513 |
| Both | 23 (18 to 40) | 83 (71 to 160) | 946 |

The machines were noisy, and no variant was measured at full size, where batches compete for CPU time. Callbacks at once would also
hide the uncommitted writes from the admission control.
