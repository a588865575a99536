# A revoked token worked again after a restore and the gateways' snapshots

**Found by** a model-made review of the manual's limits, and shown on real processes.

**How it showed.** The token `admin` of `config.json` was revoked after a backup. The gateway returned to a file system snapshot, the parent was restored, and the token worked.

**Cause.** A gateway vouches for the configured tokens if its file of revocations is the one that it had at the backup. It checked the file's status change time, which a snapshot preserves.

**Fix.** The gateway also keeps the file's hash in `/dev/shm`, which no snapshot of a disk includes. A file without its hash gets another ID, so the restore suspends the configured tokens.
A backup from before 0.5.0 lists no gateways; its restore now suspends them once a gateway registers that has ever had to replace its ID.

**Cost.** The hash ends with a reboot. If a gateway's host or container has restarted since the backup, the restore needs `token add`. Each gateway leaves a file of 32 bytes in `/dev/shm`.
The file is named by the directory's path, so another deployment at that path looks like a snapshot. On real processes, a backup of 0.5.0 kept its `admin` token at a new path, and had it suspended at a reused one.

**Rejected, by reasoning.**

| Option | Why not |
| --- | --- |
| Suspend the configured tokens at every restore | The restore of each released version continues with its `admin` token, and so does every script that follows it. |
| The boot ID and the device number in the file | A rollback of ZFS changes neither. |
| The children keep the revocations | That was 0.4.0, in which a token worked while they were down. |

**What remains.** A snapshot of every gateway's memory and disk equals a paused machine. A backup from before 0.5.0 revives a token if the gateways that knew of the revocation are down,
or have lost both their files and their memory: that equals a first start after the upgrade. A file of 0.5.0 has no hash, and is accepted once by its time.

**Tests.** `RestoredTokensIT.suspendsConfiguredTokenIfTheGatewayReturnsToASnapshot` got `active` without the fix. `TokenTableTest` has the older backup.
