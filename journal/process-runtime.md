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

C1 only is chosen above 6 JVMs per core. The class data archive is not: it needs a training run and 11 s of CPU to dump, again after every
build, which cancels most of its gain on a first run. It would pay for repeated runs of one build.

Idle, the 27 replicas used 1.6 cores. We had guessed Raft, but the largest part, 424 ms/s, was the I/O threads: heartbeats every 400 ms
on all nine connections between two groups, at several hundred microseconds for each wakeup on this VM. Eight of the nine only wait for a
failover. They now send a heartbeat every 4 s until a message has passed in each direction: 113 ms/s, and 0.9 cores in all. Connecting
only the leaders would save the rest, but would put a TLS handshake on a cold JVM into every failover; that was not measured.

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
