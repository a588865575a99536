# A check of substations, shortages and the upgrade

This is a model-made check of the work after 0066fef6, by a tester that wrote none of it. It used real processes, and took its expectations
from the manual. Up to four clusters shared 4 cores of an overloaded machine, so it measures no time. Its scripts are not in the repository.

## Promises and method

| Promise | Check |
| --- | --- |
| A frame reaches exactly the receivers of the one flow that matches it, unchanged, with their MAC address and VLAN. Overlapping matches get 409. | Raw frames on every access port of Open vSwitch, against a model of [Substations](../docs/substations.md). The flows are random, between 10 endpoints on 6 ports. Three of four probes differ from a flow's match in one field. |
| Installed rules forward through any fault of controllers. `one_plus_one` delivers two copies, and loses nothing in a cut. | Each direction of each flow sends up to 10 numbered frames a second. Faults: failovers, empty and old disks of domains and regions, all controllers dead, cuts, emptied switches, restores of the parent, and some of them together. Flows are deleted and put again meanwhile. |
| Receivers, links, devices and switches change in service. Bad input names its field, and changes nothing. | The same frames during each change; 82 unusual or invalid requests, and 7 network files |
| An acknowledged request is durable, and ends installed or refused. A status is true. | Recorded histories of concurrent clients, with a walk of the switches' tables after each round. A new fault empties, or rolls back, all disks of a domain or region. |
| No flow is lost, no link is overbooked, no bystander moves, and no flow that fits stays refused. | 220 flows in a full network of 16 switches; cuts, half of them with a leader's crash; a search of all paths for each refusal. Only settled states are checked. |
| An upgrade loses no packet and moves no flow. | 110 flows of 0.4.0 with ready plans, and again after a plan's activation; then the new features, a cut, and deletes |
| A copy of a gateway's directory revives no token. | Both directories replaced in five ways, four of them with a restore of the parent |

The history checker now accepts two documented changes. The entry that reports fragments matches an input port. A quarantined source leaves a delete `pending`,
if its entries are gone, and a replaced flow `removal_unconfirmed`.

## Results

| Run | Tiers | Commit | Count | Result |
| --- | --- | --- | --- | --- |
| Random flows | 2 | 04af6023 | 217,000 frames | right, once finding 1 was avoided |
| The same, with receivers | 3 | c7d14671 | 297,000 frames | right |
| The same | 2 | 7915ea3b | 133,000 frames | right |
| Combined faults | 2 | 90ed8f52 | 240,000 frames | right; see the remarks |
| Repairs in service | 2 | 04af6023 | 30,000 frames | no loss; findings 3 and 6 |
| Up to 16 receivers | 2 | c7d14671 | 8,000 frames | findings 2, 4 and 5 |
| Software switch, `lab run` with 80 random flows | 2 | 7f1e916e | 86,000 packets | finding 7, and no other violation. The judge left 61 refusals and one reroute time undetermined. |
| Histories | 2, 3 | 04af6023 | 681 requests, 29 faults | Three reads got no answer in 120 s while another job had all cores. The checker did not yet accept `removal_unconfirmed`. |
| Histories | 2 | 7f1e916e | 890 requests, 18 faults | right |
| Histories | 3 | 7915ea3b | 464 requests, 15 faults | One round had not settled after 50 s while another job had all cores. It was right 9 s later. |
| Shortages | 2 | c7d14671 | 8 cuts | Seven were right. One had not settled after 47 s, while a domain's processes were starved; it did after the repair. |
| Shortages | 3 | 90ed8f52 | 6 cuts | right, but for finding 8 |
| The same seed | 3 | 7915ea3b | 6 cuts | right, and without finding 8. For 81 s after the initial load, no reading was free of events, so that state was not checked; the cause was not traced. |
| Upgrades | 2 | 90ed8f52 | 158,000 frames | right |
| Tokens | 2 | 90ed8f52 | 5 cases | right |

## Findings

| | Finding | State |
| --- | --- | --- |
| 1 | A bidirectional or grouped `one_plus_one` flow within one switch was `ok`, but its frames left with a label, or were dropped. | fixed |
| 2 | `flow list` ended with a stack trace if a forwarding flow had `destinations`. | fixed |
| 3 | A lowered latency or a removed SRLG does not show until the flow moves. | fixed |
| 4 | A change between `destination` and `destinations` interrupts the receiver that stays. | documented |
| 5 | The JSON number 8892 was stored as the EtherType 0x22bc. | fixed |
| 6 | `network apply` accepts a `gateway_ip` outside a LAN's prefixes, so a typing error there ends its ARP replies. An on-link gateway needs that freedom. | reported |
| 7 | A receiver without a path has no lines in `packets.jsonl` while another has one, so the judge reports `too_few_packets`. | fixed |
| 8 | With regions, flows stayed disconnected although they fit without the new paths of lower priorities: 2 after a plain cut, 2 with a crash of the parent's leader, and 9 with that of a region's. Six had priority 6 or 7. A second run did not show it. The cause was not traced; starved processes can outlast the wait of 1 s. | known issue |

Twice a flow's health was worse than its traffic for over 60 s. A domain that was restored from a backup took the drops of an earlier outage for new ones (`frames_dropped`).
Flows through an emptied switch kept `packet_loss` after its repair, which [is fixed](loss-detection.md#the-end-of-an-outage).

Not checked: the console, liars, full tables, links with BFD in the frame tests, raw frames on the software switch, more than 10 frames a second, and preemption, which does not exist yet.
