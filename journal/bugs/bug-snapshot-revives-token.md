# A revoked token worked again after a restore and the gateways' snapshots

**Found by** a model-made review of the manual's limits, and shown on real processes.

**How it showed.** The token `admin` of `config.json` was revoked after a backup. The gateway returned to a file system snapshot, the parent was restored, and the token worked.

**Cause.** A gateway vouches for the configured tokens if its file of revocations is the one that it had at the backup. It checked the file's status change time, which a snapshot preserves.

**Fix.** The gateway also keeps the file's hash in `/dev/shm`, which no snapshot of a disk includes. A file without its hash gets another ID, so the restore suspends the configured tokens.
A gateway that the backup does not list suspends them if it has ever had to replace its ID.

**Second fix.** A backup from before 0.5.0 lists no gateways, so its restore awaited none. The token worked while the gateways that knew of the revocation were down, or had lost their files and their memory.
The latter equals a first start after the upgrade, so no evidence can separate the two. The restore of a backup that lists no gateway now suspends the configured tokens, and always needs `token add`.

**Cost.** The hash ends with a reboot. If a gateway's host or container has restarted since the backup, the restore needs `token add`. Each gateway leaves a file of 32 bytes in `/dev/shm`.
The file is named by the directory's path, so another deployment at that path looks like a snapshot. On real processes, a backup of 0.5.0 kept its `admin` token at a new path, and had it suspended at a reused one.

**Rejected, by reasoning.**

| Option | Why not |
| --- | --- |
| Suspend the configured tokens at every restore | The restore of each released version continues with its `admin` token, and so does every script that follows it. |
| The boot ID and the device number in the file | A rollback of ZFS changes neither. |
| The children keep the revocations | That was 0.4.0, in which a token worked while they were down. |

**What remains.** A snapshot of every gateway's memory and disk equals a paused machine. A file of 0.5.0 has no hash, and is accepted once by its time.
A gateway that had never run at the backup is not awaited, so a revocation that only it knows is lost while it is down. Awaiting it needs a list of the deployment's gateways, which no process has.

**Tests.** `RestoredTokensIT.suspendsConfiguredTokenIfTheGatewayReturnsToASnapshot` got `active` without the fix. `TokenTableTest.backupThatListsNoGatewaySuspendsTheConfiguredTokens` shows the second fix, and `UpgradeIT` follows the procedure with each release's backup.
