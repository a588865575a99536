# Forced recovery

## Problem

A model-made stress test stopped one parent replica, acknowledged 50 puts, and destroyed two others. After `replica replace` and the `force-recovery` that the
log recommended, the parent served without those flows in 4 of 5 runs, and the replica that had them dropped them too.

Two faults met. `replace` had revoked two of the three keys that signed the survivor's tip, so no peer would copy it. And a forced recovery settled for *any* two
peers that it had caught up with, which were the other empty one and the stale one.

## Rule

**A forced recovery does without a peer that is absent, and never without one that answers.**

- It accepts the signatures of revoked keys, and follows one peer's generation, whose proof may be revoked too.
- The parent needs `--yes` if the absent replica may have the only copy. A commit is on two of the three present disks, so that takes two lost disks.
  A disk that started empty says so until its replica has recovered, also across restarts; it cannot be backed up meanwhile.
- A Raft replica had the same fault as a race: forced at its start, it settled for the first peer to answer. It now waits until the other's call has failed.
- `replica replace` asks the group's `/status`, and needs `--yes` if the replica runs and is ahead of all that answer.
- `restore` needed no change: it overwrites nothing, and a peer's later entries win over the backup's. The manual no longer says to delete `data/`.

## Options

| Option | Result |
| --- | --- |
| Accept revoked signatures always | No operator is needed, but replacing a liar would no longer end its power: its old key and the next liar could forge the store. |
| When forced, accept the holder's word alone | One liar could forge the store during any forced recovery. Genuine signatures make it need a peer's revoked key too. |
| `--yes` settles for any two peers, as before | It would race with the copy, and lose requests for whoever passes it by habit. |
| `--yes` whenever a peer is absent | It breaks the documented command in its usual case, one lost replica and one crash, which loses nothing. |
| The command decides from `/status` | A peer can fail after the check, and a liar can answer there and nowhere else. So the replica decides, and reports through files. |

## Results

The stress script kept every flow in 5 of 5 runs. The one with a paused survivor, which had stayed down in 3 of 3, served in 2 of 2.
`SiteLossTest` has three kinds of lag with 20 seeds each, and `SiteLossIT` has the commands.

**Cost.** A liar that answers with a tip that it does not serve now blocks a forced recovery, and must be stopped or replaced.

**Limits.** The command cannot count what a silent disk has, so it only names that replica. A Raft group asks only if both present disks are empty or one is restored, and the returning replica keeps
its lost entries in `corrupt/`. An *old* disk does not know that it is one, and does not count as lost.

## The three waits that remain

Three pinned tests asked a group to proceed with two faulty replicas. Each now asserts the wait, and the remedy: see
[the recorded stop](bugs/bug-stop-record-lost.md), [the silent liar](bugs/bug-liar-blocks-recovery.md), and
`RerouteBoundTest.whileParentIsDownOnlyAStandbyTakesOverAndItsReturnReroutesInTime`.
