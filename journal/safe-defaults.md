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
