/**
 * The key-value store of a domain or a region, replicated with Apache Ratis among three replicas that trust each other.
 * An append is atomic, commits in order, and is acknowledged once a majority has it on disk. It then survives the loss,
 * rollback or corruption of one disk at a time. An append of an ended term is never acknowledged, and never enters a
 * later term. The members are fixed: a replacement takes the ID of the replica that it replaces.
 *
 * <p><b>Recovery.</b> A replica cannot tell an old disk from a current one, so after every start it asks all its peers
 * for their term and last entry. It then votes only in later terms, and only for a candidate whose log reaches the
 * highest last entry. After an orderly stop one peer's answer can suffice, because that peer keeps the replica's last
 * position in memory. Forced recovery and a restore raise the term to the time in microseconds, so no term is used
 * twice. So does the first election of a domain whose disks are all empty.
 *
 * <p><b>Elections.</b> Followers look for a leader at once when its connection closes, and otherwise after a silence
 * whose limit grows with the recent jitter and their own scheduling delay. On an overloaded machine, failover is thus
 * slower instead of spurious. A replica stands only after a majority has said that it has no leader. A leader steps
 * down without a majority, or with a stalled disk.
 *
 * <p><b>Batching.</b> One batch is in flight, and appends merge behind it. Entries go at once only to the followers
 * that a majority needs. Snapshots wait for a pause in the writes, so that they do not slow a reroute.
 *
 * <p><b>Files.</b> {@code identity} has the format version, the group and its members, {@code raft/UUID/current/} the
 * term, vote and log, and {@code raft/UUID/sm/} the snapshot. Unreadable or superseded files move to {@code corrupt/}.
 * A replica takes over the formats of earlier releases, and refuses any other without changing the data.
 */
package io.bulkhead.replication;
