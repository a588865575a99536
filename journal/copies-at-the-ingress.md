# Copies at the ingress: 1+1 and several receivers

A standby loses the packets between a cut and its detection, and all of them while the source domain has no controller. A stream
could have only one receiver.

## The ingress entry

| Option | Result |
| --- | --- |
| A group of type `ALL` | A new kind of rule for the driver to diff, audit, allocate and adopt, and two messages for one change. |
| Pop back to the payload between copies | Open vSwitch recirculates after each pop of the bottom label. |
| One list of actions that rewrites the bottom label | Chosen. One add replaces all copies, and table audits need no change. |

The cookie holds one version, and adoption needs all of them. Entries that never match and only record a version would double the
table, and could disagree with the active entry. `set_field tunnel_id` is standard, does not change the packet, and lets the simulator
and the lab label each copy.

A copy that left by a boundary port of the ingress switch cannot go to the exit table, since a list of actions has no `goto_table`. The
flow's own meter counts it instead (`InlineExits`).

## Receivers

| Option | Result |
| --- | --- |
| A tree | Needs a new allocator and branching hops, and a liar at a branch would affect several receivers. |
| A flow with many directions | Every step of the update engine assumes at most two, which commit together. |
| One stored flow for each receiver, `ID/RECEIVER` | Chosen. `Requests` splits a put, the driver merges the entries, and the gateway joins the records. The engine, the allocator and the plans are unchanged. |

An entry has one meter. It first had the receivers' lowest rate, so a liar that refused one receiver a higher rate throttled all.

| Option | Result |
| --- | --- |
| The highest rate | The refused receiver's copy exceeds its reservation up to the next domain's meter. |
| Withdraw the refused receiver's path | An honest shortage would disconnect a receiver that works. |
| The meter action | Needs OpenFlow 1.5. |
| One entry for each rate, the highest first, in successive tables | Chosen. A meter's drop ends only the later copies. Tables 1 to 3 give three rates, and cost nothing while all rates are equal. |

A later entry matches a hash of its contents, so it is added before the active entry refers to it, and one message still moves all copies.
A raised meter is written after the entry, from which the slower receivers have then gone.

## The destination's port

The last domain knew only that a hop might be a standby, and so counted half of each. Hops now carry `duplicated_kbps`, which counts in full.

## What failed

- The first evidence from Open vSwitch had 4 unexplained losses in 300 flows. Captures do not show which entry matched, and the lab had
  assigned the copies to the nearest version in time. It now takes the version that explains most of the observed links.
- A test expected `packet_loss` within 20 s. The estimate takes two windows of 10 s, as for any flow.

| Run | Result |
| --- | --- |
| Open vSwitch, 20 cuts, 1,000 packets a second | 0 of 29,662 lost |
| Software switch, a cut with the source domain's controllers dead | 0 of 10,049 lost |
