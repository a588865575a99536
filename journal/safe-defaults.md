# Safe defaults of a deployment

A model-made review listed the defaults that hide a fault. These are the ones of deployment and access.

| Default | Now | Rejected, and why |
| --- | --- | --- |
| Peers of another release were accepted, and their unknown fields ignored | Each TLS handshake names the protocol with ALPN | A field in each first message: there are five protocols, and an old peer would ignore it. |
| A port without a contract only caused a warning | It gets no new transit, and raises `contract_missing` | An infinite floor in the contract: inspections would then have moved or refused the flows that cross it. |
| `bulkhead upgrade` was optional | After 0.2.0, no new transit and a critical alert until it has run | Refusing to start: see below. |
| `init` warned only of the parent's shared hosts | It names every group, and refuses one that shares some of several machines | Refusing every shared host: the example and any trial have a group on one host, which misleads nobody. |
| The `admin` token never expired | 90 days, also after `upgrade` | A lifetime from the gateway's first start: the gateways would disagree. |
| Anybody could read the metrics | Only the process's machine, unless `public_metrics` is set | Binding the port to loopback: load balancers and `replica replace` need its other paths, and the gateway's is the API's. |
| The audit log dropped its oldest entries silently | An alarm once half is in no archive, and `audit --archive` | Counting any read as an export; refusing changes when it is full, which would stop the control of the grid. |
| Nothing checked the clock after a restore | `restore` refuses a time before the backup's | A clock between the backup and the loss cannot be noticed there. |

## Defaults that the manual only warned of

A second model-made review listed 18. These are fixed:

| Default | Now |
| --- | --- |
| A reply direction reached every TCP port | [It opens no connection.](bugs/bug-reply-direction-opens-connections.md) |
| An access port had no queues | [It has those of a link.](bugs/bug-access-port-has-no-queues.md) |
| IP with a priority tag was dropped | [It counts as untagged.](bugs/bug-priority-tag-drops-ip.md) |
| A reboot removed a switch's setup | [systemd repeats it.](bugs/bug-switch-setup-lost-at-reboot.md) |
| `switch check` accepted the same socket buffers for any port | It derives them from the fastest port, up to 1 GiB. |
| A restore installed deleted flows again | [They are withheld.](withheld-flows.md) |
| A snapshot revived a revoked token of `config.json` | [It is suspended.](bugs/bug-snapshot-revives-token.md) |
| No alert covered tokens' expiry, the audit log, ports, or links that admit 100% after an upgrade | `BulkheadTokenExpiring`, and `BulkheadAlarmUnacknowledged` for every alarm. An expiry stays, since it bounds a leak. |

These stay:

| Default | Why it hides nothing, or cannot change |
| --- | --- |
| A device that is not in `hosts` gets no ARP reply | OpenFlow 1.3 cannot copy a field into a reply. A controller could, but then forwarding would need one. Such a device is not in the network that the flow was checked against, and the flow's other devices are served. |
| A stream matches one `pcp` and one tag | The tag does not cross the network, and the last switch writes the requested one. A wider match would deliver other bytes than were sent. A retagged frame is another stream's, and a stream without frames is no fault. |
| `allow_fragments` is off | The flow shows `fragments_dropped`. Turning it on would [open every port](bugs/bug-fragments-lost-while-ok.md). |
| An omitted prefix is the whole LAN, and `flow put --replace` clears omitted rules | A flow names its endpoints, and a prefix only narrows that. A put is the whole request, so that its retry is safe, and it changes a stored flow only with that option. An import [keeps what it omits](bugs/bug-import-widens-flows.md). |
| `diversity` is `link` for `one_plus_one` | The promise is about a cut of one path, and `shared_srlgs` shows a common duct. A stricter default would refuse stored requests, and any flow of a station with one duct. |
| After a restore, later flows are orphans | The group has no request for them, so it knows no bound or exclusion to repair them by. They forward, keep their capacity and raise an alarm and an alert. |
| A rotation leaves the old keys valid | The master copy cannot know when the hosts have the new files, and an earlier revocation would stop them. `certificate revoke` ends an exposed key at once. |
| `init` accepts a group on one host | See the first table: it names every such group, and refuses the mistake of sharing some of several hosts. |
| `admin` does not expire until `bulkhead upgrade` | That is what the earlier release promised for it, and the gateways could not agree on another date. This has no alert. |
| A backup from before 0.5.0 has no label | Those releases wrote none, and their backups must open. |

## Why a domain without an OpenFlow authority still starts

The hole is on the switches, which trust the network's authority until they get the new file. A replica that refuses to start does not close it. It leaves those
switches without a controller, so that no standby takes over, and `upgrade` needs the running groups for their reservations. So the fallback stays, and the alert shows it.

## Deleted

The second idempotency key and the reply without progress, both for retries that began under 0.3.0; `copy_sequence`; and the lab's alias for a layout of 0.2.0.

## Stored formats

The parent's frames have version 4, and a Raft directory version 3. `UpgradeIT` opens the data, and restores the backups, that 0.2.0, 0.3.0 and 0.4.0 wrote, while their
switches' rules forward packets. `record-release.py` records a release for it.

## Found against the dependencies

- An idle Raft group lost its leader after Ratis's timeout of 20 days, since heartbeats bypass Ratis. They now reset both of its timers. The test sets that timeout to 3 s.
- `restore` as root left files that the service's user could not read. They now get the directory's owner, as does any file that root writes into a private directory.
- A standard EventSource stops for good after an error status. With its `Accept` header, 429 and 503 become 200 with `retry:`; other clients still see the status, and can fail over.
