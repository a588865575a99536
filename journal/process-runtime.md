# The controller process: threads, limits and JVM options

## Problem

The lab runs 27 controller JVMs on 2 cores and 123 on 32, and one domain may flood the parent. So the cost of starting and of idling
matters as much as the hot path.

## Start and idle cost

Method: the 27 replicas of a network of 8 domains, without switches, on a shared 32-core VM; CPU time of all of them until each answers
`/readyz`. One run each unless a range is given.

| Options | CPU to ready | Mean RSS |
| --- | --- | --- |
| tiered compilation | 141 to 150 s | 193 MiB |
| C1 only | 82 s (100 s while the machine was overloaded) | 169 MiB |
| class data archive | 80 s | 168 MiB |
| both | 51 to 53 s | 148 MiB |

C1 only is chosen for domains, and for every process above 6 JVMs per core. We first rejected the class data archive, because it needs a
training run and 11 s of CPU to dump after every build. But nearly all the classes are the JDK's and the libraries', so an archive of only
those outlives a rebuild. The first lab records the class list, and the second dumps it. Three alternating runs with C1 only, on 4 shared
cores: 90, 81 and 104 s of CPU without it; 54, 59 and 51 s with it; 241 and 200 MiB. A machine's first lab gains nothing, and a deployment
does not use it, since each process there starts alone.

Idle, the 27 replicas used 1.6 cores. We had guessed Raft, but the largest part, 424 ms/s, was the I/O threads: heartbeats every 400 ms
on all nine connections between two groups, at several hundred microseconds for each wakeup on this VM. Eight of the nine only wait for a
failover. They now send a heartbeat every 4 s until a message has passed in each direction: 113 ms/s, and 0.9 cores in all. Connecting
only the leaders would save the rest, but would put a TLS handshake on a cold JVM into every failover; that was not measured.

An idle domain's steps back off from 10 to 40 ms. The controller threads went from 128 to 149 ms/s to 70 ms/s (one run).

## Heaps

The first heaps aimed at 2 GiB for a parent replica and 512 MiB for a domain replica. In a fiber cut with 120,000 flows the parent's leader
then held 1.39 of 1.5 GB after collections, and paused for 30 to 90 ms every few hundred milliseconds. Domain replicas each made a full
collection while loading classes. The parent now has 3 GiB with a young generation of 1 GiB, which misses that aim, and a domain's young
generation went from 64 to 160 MiB. Heaps are not pre-touched: a leader touches its young generation during the initial load. These
changes, epoll, and one I/O thread for a domain were made together, and their separate gains were not measured.

## Limits on a child

The first limiter charged a frame, decoded it, and then paused. Six connections of one domain could each have had a 16 MiB frame decoded
at once, and a frame of empty submessages or unknown fields grows many times over. Now a frame that overdraws the allowance stays encoded
until the debt is repaid, unknown fields are discarded, and the limit is 8 MiB.

A fixed rate that is high enough for an honest carrier in a storm is too high for a flooder. Almost all honest traffic answers a command,
so each command adds four times its size to the child's allowance, and the unsolicited rate can be low.

## Revocation

Closing the `SSLEngine` or the socket that the trust manager saw ends sessions of every protocol, with no change to Raft or OpenFlow. A
closed engine does not close its Netty channel, though, and a write with a void promise fails silently. The test passed only through the
heartbeat timeout, and failed when idle heartbeats became slow. The heartbeat's own write failure now closes the channel.

## Changing the inventory

Updating a live controller would have needed a change path in every table. Instead the leader stops its controller, checks the committed
store for uses of the changed elements, logs the inventory and steps down. Checking the controller's memory was rejected, because the
next leader starts from the store, which can still hold what memory has already released.

The end-to-end test of the procedures found that restoring a backup from before the first snapshot started the group empty: the archive
had no snapshot directory, and the replica took that for corruption. A restored replica that cannot load now exits.
