# Charging the parent's costs to their cause

[`agreement`](../agreement/src/main/java/io/bulkhead/agreement/package-info.java) describes the result.

## The problem

The leader checked the signatures of all waiting inputs in one step, from one queue. A domain's permitted burst therefore stalled it
for about a second, and the followers deposed it. A replica's relayed inputs were checked without limit, and its messages were limited
in bytes, although two bytes decode to an object.

These are `small` with a cut of `long-haul-1`, on three machines of 8 cores, with the old and new code alternating on each. Other
changes to the parent's controller landed between the two builds. Times are p99, in ms.

| Flooder | Code | Honest leaders deposed | Request to acknowledged | Reroute |
| --- | --- | --- | --- | --- |
| none (two runs) | old | 0, 0 | 178, 142 | 992, 932 |
| `carrier-1` | old | 4, 3, 3 | 10,977, 7,899, 7,433 | 13,656, 12,525, 9,902 |
| `carrier-1` | new | 0, 0, 0 | 295, 388, 233 | 5,273, 5,113, 2,483 |
| a follower | old | 0, 0, 0 | 1,768, 1,754, 1,913 | 2,986, 3,303, 2,446 |
| a follower | new | 0, 0, 0 | 274, 394, 197 | 1,160, 1,634, 957 |

The flooding carrier's own answers wait behind its flood, so it acts like a carrier that stalls. That is the likely cause of the
remaining reroute time: with `stall` in place of the flood, one run on a busy machine took 3,465 ms.

## Options

| Option | Finding |
| --- | --- |
| Check signatures on the I/O threads | A burst would stall the honest connections of that thread. Not built. |
| A fixed rate for each account at the leader | Would delay an honest domain's storm while the leader is idle. Not built. |
| A quota for each account in each batch | Chosen. It needs the followers to pace their offers, or a backlog that the leader may keep looks like censorship. |
| Queue what exceeds a replica's share | Its votes would wait behind its relays. Dropping is simpler, since the protocol repeats what is lost. |

## What was wrong on the way

- The first defence passed the simulator and still lost a leader in the lab, in a run with 8 MiB inputs. Three changes were made together,
  so none has a figure of its own: small messages are no longer dropped behind a large reply, a large input is not sent again while it
  may be in transit, and an account has at most 16 open offers.
- For a leader that a child cannot reach, handing over the leadership would flap when no replica reaches everything. Followers now offer
  such a child's inputs at once. In the simulator a commit took 114 ms before, and is now within 10 ms of a connected leader's.
