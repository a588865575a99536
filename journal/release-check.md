# The check of release 0.5.0

A model that wrote none of the product made this check, on real processes from the release archive. No person took part. Each cluster had 4 to 9 cores of a machine
with a load average of up to 260, so no time here is a measurement. It found no lost request, no wrong path and no false flow status.
[The fourth review](replaced-tests.md#fourth-review) has the changed tests, the containment of new signals, and the shorter manual.

## Findings

| Finding | Outcome |
| --- | --- |
| A stalled domain delayed other flows' standbys by over one deadline, through the window of negotiations. | Fixed in 2a374eb3, and measured again. |
| The import of an orphan raised `domain_unreachable` for 1 s. The takeover restarts the source domain's session. No packet of the two observed flows was lost. | [Fixed](bugs/bug-survey-raises-unreachable.md). |
| The manual omitted the ID of `what-if flow`, and the output and exit code of `what-if cut`. | Fixed in d24ed3a8. |
| Availability showed 0.17 s for an outage that lost 0.65 s of packets. | As documented: it reports health, not packets. |

## Histories under faults

Concurrent clients changed and read flows, drains, quarantines and tokens through both gateways, and followed two event streams, on 16 Open vSwitch bridges in 4 domains.
Replicas and whole groups were killed, paused and partitioned, and restarted with old or empty disks. Gateways were killed and paused, and links and switches were cut.
After each round, a checker that shares no code with the product walked the switches' tables.

| Commit | Tiers | Clients of flows | Requests | Events | Faults | Snapshots | Violations |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 22a221f7 | 2 | 6 | 4,679 | 9,043 | 73 | 23 | 0 |
| 22a221f7 | 3 | 6 | 5,549 | 13,428 | 78 | 23 | 0 |
| 22a221f7 | 2 | 12 | 406 | 730 | 12 | 4 | 0 |
| 22a221f7, no cuts | 3 | 12 | 1,410 | 3,004 | 14 | 7 | 0 |
| a389601a | 2 | 6 | 1,753 | 2,783 | 26 | 8 | 0 |
| a389601a | 3 | 6 | 264 | 717 | 13 | 5 | 0 |

On 22a221f7, 16 faults took all disks of a domain or region. The checker found all 17 alterations of one history that test it.

| Promise | Check |
| --- | --- |
| An acknowledged request survives, and ends installed or refused. | Each snapshot has the latest acknowledged revisions, and no pending flow. |
| A read is never stale; conditions hold; revisions increase. | Each flow, drain and quarantine is a linearizable register. |
| A retry takes effect once, and every change is audited. | Replays get the first response, and the audit log equals the accepted changes. |
| An event stream misses no final state. | Both copies equal the last listing. |
| A revoked token fails on every gateway. | Each token is used before and after its revocation. |
| Statuses are true, paths keep their rules, no link is overbooked, and a drained element is unused. | The tables against the API, in settled states only |
| A flow is refused only if no path exists. | A search of all paths, except for pinned and grouped flows |
| Rules forward through controller faults, and updates drop no packet. | All 22,738 packets arrived in the 16 rounds of 22a221f7 without a cut. |

The checker accepts three documented changes: the entry that reports fragments, the event `position`, and a removal that a quarantined source leaves unconfirmed.
The first history of a389601a at first showed overbooked links. That was a wrong edit of the checker, which assumed 60%: [the lab](../docs/formats.md#networkjson) lets flows reserve all of `capacity_mbps`.
The same record passes with the edit undone.

## Liars and seeds

On 22a221f7, `lab run --untimed` passed `forge`, `censor`, `false-costs` and `blackhole` with 5 domains and 400 flows, with no undetermined finding.

The simulator passed 300 new seeds in each of six modes, 1,800 in all. They start at 77100001, 77200001 and so on, in this order: the default, `--tiers 3`, `--parent liar`,
`--profile substation`, `--profile preemption`, and `--parent replicas --tiers 3`. That many seeds do not show a failure that occurs once in 10,000.

## The archive and the manual

| What ran | Commit | Result |
| --- | --- | --- |
| The commands of the three domains and of the substations, extracted from the archive's pages, as root | both | Every packet arrived, and both copies of the stream. |
| The first commands of Flows, without root | 22a221f7 | As described. |
| The console's edit of a flow with two receivers, in Chromium | 22a221f7 | Only the edited bound changed. |
| An operator's day on Open vSwitch, with all processes and commands without root: a spreadsheet's import, export, what-if, traces, two drains, reoptimization, a switchover, a cut, alarms, availability as CSV, tokens, the console, and Prometheus | a389601a | As described. A flow with a standby, which was not on the cut link then, lost none of 6,503 packets. One without lost 13, all at the cut. |
| Exports to syslog and a webhook, on the loopback address | a389601a | Both gateways delivered each of the 14 alarm events to the webhook, and syslog had 68 messages for those and 20 audit records. A restore gave a `gap`. |
| A restore of the parent, after later puts, deletes and revocations | a389601a | The revoked tokens stayed revoked, another was suspended, and the later flow was an orphan that its export restored. |
| `switch check` on the example, as root | a389601a | It names only the socket buffers, which `ovs.sh` leaves alone. |

## Not checked

Any commit after 22a221f7. Any time bound, and the full size. A liar or a loss of all the parent's disks during a history. Histories with preemption, 1+1 or receivers, and the states between two snapshots.
The operator's day on 22a221f7; the restore of a domain's backup; upgrades; sites; certificates; `network apply`; systemd; several machines; corporate login; exports over TLS.
