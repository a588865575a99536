# The lab's faults, processes and client

## Isolating a process without privileges

`isolate` must lose all of one replica's control traffic silently. The lab has to run as an ordinary user, and
production code has no fault hooks.

| Option | Result |
| --- | --- |
| Firewall rules or network namespaces | Not built: they need root or user namespaces. |
| SIGSTOP | Not isolation: an isolated leader keeps running, and its timers and stale beliefs are the point of the test. |
| Proxies that close connections | Peers learn of it at once, which is the easy case. |
| Proxies that hold bytes, connects and closes | Chosen. |

A proxy in front of the replica is not enough, since the replica also dials its peers and its parent. A deployment
therefore gives each process its own dial addresses, and the lab creates a route for each pair of target and
isolatable processes. The proxy first read again only after its last write had completed. That is stop-and-wait once a
delay is added, so it now has a window of 1 MiB.

## Leaving no process behind

A shutdown hook does not run after SIGKILL. A child that watches its standard input cannot exit while it is paused.
`setpriv --pdeathsig` fires when the launching thread ends, not the process. So one small watchdog JVM holds a pipe from
the lab and kills every registered process when the pipe closes. `ProcessGroupTest` kills the owner of a paused process.

## Changes that are both open-loop and ordered

Changes must leave on time, and those of one flow must take effect in order. Test workloads have two changes of one
flow about 400 ms apart during a 5 s outage of the parent, so waiting for the first acknowledgement makes the second late.

- Recording the time at which the second was queued would pass the checks, but would report a request that was not sent.
- The first design sent the second on the condition "known revision + 1". That was a wrong guess: revisions come from
  one counter for all flows, so the condition would almost never have held.
- Chosen: every change is conditional on the flow's acknowledged revision, and a successor is sent in one batch with
  its unacknowledged predecessor. Whichever attempt of the predecessor arrives second fails its condition. Creation
  followed by deletion is the exception, since "no such flow" holds again; there the delete is sent alone, and again
  after the creation. At first the lab trusted the early delete to fail, but a repeated delete succeeds: the soak
  found 5 such pairs out of order in 18,000 changes.

## What the first real runs showed

- The sender declared each flow to the switch hosts before its request, and waited for them. On an overloaded machine
  (load average 300 on 32 cores) this made 160 to 208 of 208 changes more than 2 s late. Declarations are now sent
  in the background.
- The judge had been tested only on constructed evidence. On real evidence it reported every flow as installed before
  its path, and up to 1,014 packets on inactive paths, because `paths.jsonl` starts at time 0 and the other files start
  earlier. It also rejected the unchanged revision of a repeated put. An independent checker had accepted the same runs.
- A starved run showed 33 acknowledged requests as lost. They were not: the parent had returned only during the final
  listing, which it rightly ordered before them. The client now stops accepting acknowledgements before it lists.
- The first soak halved bandwidths. A flow of 17 kbit/s then lost one in 16 of the lab's fixed 20 packets a second to
  its own meter, as it should. The soak now doubles a bandwidth and returns to the original.

## The first 30-minute soak

8 domains, 1,500 flows, 368 events and 17,999 changes, on 4 cores that other jobs also used: the cluster at times got
0.4 of a core, and 31 events were more than 1 s late. It did not pass.

- No acknowledged request was lost, no link was overloaded, and no bystander changed its path.
- 174 paths that had been cut and repaired were removed 5 to 10 s after the repair. In the case examined, the cut lasted
  0.3 s while the parent was failing over. The route was removed once its failure reached the new leader, and
  its flows lost packets for 1.1 s until the replacement was installed. This is not fixed.
- At the end, during such starvation, 66 flows were pending and 16 falsely refused.
- Resident memory stayed between 9,027 and 10,143 MiB from minute 8 on. Disk use grew linearly to 24 MiB for a parent
  replica and 1 MiB for a domain replica. Snapshots start at 16 MiB of payload, so this run did not show disk use level off.

## Label floods

Sweeping 1,000 forged labels spreads the link's capacity so thinly that no single meter is exceeded. So `label_flood`
also replays: each real packet that leaves the domain is followed by four full-size copies, which carry valid labels.
