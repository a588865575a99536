# The loss of a site, and rolling upgrades

## Problem

A model-made stress test of 0.4.0 found no procedure for a lost site. `replica replace --host` rewrote every other process's configuration, and all had to restart. No command replaced a gateway.
With one survivor behind, the parent stayed down until an undocumented restart. An upgrade stopped all controllers together, and a cut meanwhile left flows with an intact standby down for 20 s.

## Sites

| Option | Result |
| --- | --- |
| A quorum that survives either of two centres | Impossible: each half would have to decide alone. Two centres need an operator, who also rules out a partition. |
| Cold spares in the other centre, whose addresses all peers dial | Not built. The lost keys must still be revoked on every host, or a returning site is two liars. |
| Push addresses and revocations over the administration port | Not built. The parent's port needs a quorum, gateways have none, and something must still start the replacements. |
| **The operator's installer, called for each host** | Chosen. `site recover` knows the order, and the installer knows the transport. |
| A marker that lets a replacement accept revoked signatures from its start | Rejected: it stays in the master copy, and would apply to every later copy of that directory. The command forces the recovery instead, and only while all four replicas answer. |

A process maps each address that it had at its start to the present one, at each connection attempt. That needs no thread, and no change to whatever dials. A move always revokes the old key, which closes the open connections.

The default hosts for the replacements are the survivors of the same group, although two replicas then share one. Any other host would gain the keys of a second group.

## Upgrades

The first guess was that a domain needs new code to work without a session. It did not: `NeighbourMessage` is that of 0.4.0, and a leader restores its hops and standbys from its own store. The manual only had to stop forbidding it.
Domains go first, so a bad release shows in one domain.

A refused peer was dialed twice a second, with a full handshake and a log line each time. By count, that is 960 handshakes a second at the parent near the end of an upgrade of 40 domains. The retry now waits 3 s.

Upgrading a group one replica at a time would close the gap of its restart. It needs a Raft transport and records that both releases read, and was not built.

## Runs

One run each, from a build of 0.4.0, with the commands of the manual and 30 puts a second. All processes shared 4 cores of a busy machine, with mocks of `ssh` and `systemctl`. Times run from the cut to a working path in the switches.

| Five domains, 1,000 flows | Flows with a standby | Local flows | Other affected flows |
| --- | --- | --- | --- |
| Cut after three domains are upgraded | 78, at most 0.38 s | 18, 1.2 s | 64, once the parent was upgraded (35 s) |
| Cut 3 s after the loss of one of two centres, with a survivor behind | 50; 43 needed a stopped domain (18 s) | 17; 4 likewise | 64, at most 21 s |

`site recover` began 3 s after that cut, and took 14 s. A domain's restart took 6 s on idle cores, and 25 s on overloaded ones. No acknowledged request of 2,177 was lost, and no flow off the cut lost a packet.

With two regions and 600 flows, the cut came while a domain restarted. Of 34 flows with a standby, 28 had it within 2 s, and 6 after up to 7 s, when that domain was back. `site recover` took 24 s, and none of 2,345 requests was lost.

## What remains

- A flow that needs a new path across groups of different releases waits until they match.
- The switches learn a moved replica's address from the operator. The lab's switch host reads it only at its start.
- `install-over-ssh` has not run against a real `sshd` or systemd.
