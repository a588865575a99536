/**
 * Orders the inputs of a deterministic application and replicates its store, among four replicas of which one may lie.
 * The protocol follows PBFT, and has no I/O, threads or clock. Honest replicas execute the same batches, and an append
 * that three have on disk is in every later generation's store. That holds with one liar, any crashes and partitions,
 * and one old, empty or corrupt disk at a time.
 *
 * <p><b>Ordering.</b> Each origin sends its signed input to all replicas. The leader proposes a batch of digests with a
 * time stamp. Three votes are a lock, and three replicas that hold the lock commit the batch. Everything but proposals
 * and fetches travels in one status message, which replaces the one before, so any message may be lost.
 *
 * <p><b>Views.</b> Two signed complaints end a view, and the next leader must extend a lock that none of three promises
 * is beyond. A follower complains of a closed connection, of two batches for one index, of an ordered time that lags,
 * and of an omitted input that it has offered. Lateness adds up and is forgiven slowly, so a leader that recovers just
 * before each timeout is deposed too. The tolerances grow with the round trip and with each timeout, so an overloaded
 * group slows down and keeps its leader. A leader that some peers cannot reach keeps its role: the followers offer it
 * their inputs.
 *
 * <p><b>Floods.</b> Each cost is charged to its cause. The inputs of a child, a gateway or an administrator wait in
 * their own queue, so a backlog delays only that origin. A replica's messages are limited before decoding. A follower
 * whose controller is far behind withholds its votes, and does not complain of the delay.
 *
 * <p><b>The store</b> is a hash chain with one entry for each append, or several for a large one, of which only the last
 * is ever signed. A replica stores an entry once a peer has signed
 * the same digest, so it can prove its last entry, its tip, and a liar cannot invent one. There are no snapshots: once
 * the chain exceeds twice the live data, new entries carry the live records of the oldest ones. A replica whose entry
 * differs from two others' stops executing.
 *
 * <p><b>Generations.</b> The order lives in memory, so a restarted replica cannot execute the running generation. It
 * becomes a witness, which votes and stores, but does not execute or lead. Two complaints end a generation, so every
 * second restart costs one, and a liar alone cannot force one. An input is valid in one generation only, so new code
 * never executes old inputs. Replicas ignore a peer with another hash of its classes.
 *
 * <p><b>Recovery.</b> A replica cannot tell an old disk from a current one, so after every start it asks all three
 * peers for their generation and tip before it promises anything. After SIGTERM, the two peers that its last write
 * names suffice, since one of them is honest. Forced recovery does without one unreachable peer, and never without one
 * that answers. It also accepts a tip whose signers have been replaced, which a liar with a revoked key could have
 * forged. A restore sets the generation to the time in microseconds, which exceeds all that children have seen.
 *
 * <p><b>Files.</b> {@code identity} names the group and its members. {@code segments/NUMBER} has entries, tips and
 * generations, in frames with a format version and a CRC-32C. A replica reads the versions of earlier releases, and
 * refuses any other without changing the data. Unreadable segments move to {@code corrupt-TIME/}.
 *
 * <p>{@code views.pml} and {@code generations.pml} check safety with Spin at small bounds, and {@code QuorumRulesTest}
 * that the code has their rules. Progress is only tested, by {@code RandomAgreementTest} under an adversary that misses
 * some rare schedules (journal/byzantine-parent.md).
 */
package io.bulkhead.agreement;
