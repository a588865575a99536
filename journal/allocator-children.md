# The children's side of the allocator

[The allocator](allocator.md) has the parent's driver. Figures are from the simulator on `wolders` without plans, for the first second after the cut of `long-haul-1`, one run each,
on four cores of a shared machine. Counts repeat exactly; CPU times vary by half.

## Problem

A hold went to whoever asked first, local repairs yielded by a heuristic of their own, and the parent learnt what was full only by rejections. Each request and
answer was a message of its own: 240,810 replies were 79% of the bytes that the domains sent.

## Batches

| Build | Requests | Down, MB | Answers sent | Up, MB | Corrections | All reports, MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 0.4.0 | 240,810 | 11.4 | 240,810 | 12.7 | not counted | 16.0 |
| Columns, with each distinct request and answer once in a batch | 241,193 | 7.6 | 77,693 | 7.3 | 20,626 | 11.7 |
| And the new driver, with grants by rank | 233,785 | 7.4 | 78,669 | 6.8 | 17,806 | not comparable: a third of the commits came later |
| And a search that uses uplink rows and cuts | 219,519 | 6.8 | 70,828 | 5.0 | 11,012 | 9.3 |

- **Wrong guess:** that nearly all requests repeat. Half do not, because a batch has about 140 and an end leg names its flow's own credits. A dictionary for the whole session was not tried.
- **An answer serves at most 32 replies.** The parent parses a correction for each request, so one shared answer would otherwise multiply a liar's bytes without bound.
- **The domains did not get faster.** Answering took 2.2 CPU-seconds in 0.4.0, 155 ms in the busiest domain and 19 ms for the longest batch. It now takes 3.3 s, 225 ms and 39 ms.
  That includes work that is new or was elsewhere: a condition for every correction, the merged local searches, displacement, and hashing the answers. The model-made prototype needed 23 ms for a round.
- Rebuilding a protobuf request from the columns cost half as much as its search, so the solver reads the row. A cache of legs by template was not built: the profile gave plain searches a tenth of a domain's time.

## Cuts and uplink rows

In the prototype, cuts raised the flows of a lost carrier that settle in one round from 61.5% to 81.3%, and uplink rows those of the fiber cut from 84.2% to 91.4%.

- The prototype ran one search for each uplink. All rows of a port follow from one shortest-path tree instead: only the loss of a switch's tree link matters, and its best detour leaves the subtree by one other link.
- The prototype replaced all cuts with each answer. Any set of switches stays a true cut, so one now keeps its index until another is an eighth tighter, and only changes are sent: 0.53 MB.
- Uplink rows raised the advertisements from 0.26 to 0.70 MB. They are sent whole.
- Searching for cuts 50 ms after each shortage took 5 to 7% of the domains' time, so it now waits 250 ms.
- Class views and credit views were not built. Condition IDs stayed in place of tokens, because the parent's watch needs their split into bounds and reachability.

## Displacement

| Option | Verdict |
| --- | --- |
| The domain drops a less urgent hold | It races with that flow's prepare. |
| It overbooks, and the parent evicts, as in the prototype | It saves a round, but a ledger would exceed its links on a child's word. |
| It rejects and names victims; the parent releases them and asks again | Chosen. 146 requests needed the second round, and named 416 victims. |

- **Failed:** bounds on the free capacity alone. They hid the other ports at which a displacement would have helped. A rejection's bounds now count less urgent holds as free. Those of an answer with legs still do not.
- **Failed:** sorting all holds for each batch with a rejection took 9% of the domains' time. Only the holders of a needed link are sorted now.
- Local repairs hold their legs instead of yielding, and commit when the parent reports its urgent repairs resolved. The old rule guessed that from the rank of the parent's latest request, which a second round defeats.
- A region's loop for its parent's requests became a second allocator over the same holds. It also relays broken first legs at once: without that, the top group reported nothing unresolved before it knew of the failure.

## Unknown is not down

A flag on a region's costs says that it awaits a domain, and a second set of costs shows what silent switches hide.

- **Rejected:** marking a domain with a silent switch as incomplete, like a region without a domain. Its interior would count as free of latency, and true `latency_bound` refusals would read `domain_unavailable`.
- **Failed:** letting a region send its Hello before any child had a session. Two of 150 seeds with four tiers then never finished a recovery from old disks. That order is still possible if a region's only child stays away for the whole warm-up.
- A switch that falls silent while idle is noticed only when it is written to. The first flow through it loses its probe, and can still show `no_path`.

## Liars

The behavior `false_capacity` and `FalseCapacityTest` lie through each new message.

- A transit liar that denied having room, and then forwarded nothing, got two deadlines: 2,075 ms. The wait now counts against its one deadline.
- When labels began at a pseudorandom value, five lies about the labels from 16 up named no route any more. One test failed and one pin passed, which showed it. They now aim near labels in use.
- The pin of a lying region's reroute passed by 20 ms and was removed, wrongly: at other phases of the counter sweeps it takes up to 2,080 ms. It now tries 20 phases.
