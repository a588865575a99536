# Independent checks of the rebuilt update engine

A model that wrote none of the code repeated the [fault tests](fault-tests.md) on virtual machines, with 8 domains and 1,500 flows.

## A restart that never ended

With 218,000 flows on one 8-core machine, a restart had taken 119 s, because sessions timed out after 5 s while the parent worked through the Hellos.

| Attempt | Until the API reports every domain up |
| --- | --- |
| Double the timeout; reset it as soon as the parent has executed all of a session's inputs | not within 460 s |
| Reset it only after 40 s of progress, and keep changes of health out of the flows' histories | 63 s; 54 s on the disks of the first attempt |

The first guess, that Hellos were the cost, was wrong. Of 14 stack samples, 8 were in `FlowHistories`. Each lost session made its domain's flows
`unknown` and then `ok`, and both changes rewrote each flow's history, although an entry does not show health. They also displaced real entries.
The two changes were measured only together, with contingency plans on. A change of health still rewrites the flow's record.

## Soaks

| Seed, 30 minutes | Plan budget | Lab's judge | Independent checker | Parent's resident MiB, minutes 10 and 30 | Domains' | Parent's disk MiB | Domains' |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 21 | 0 | 3 false `path_incomplete` | pass | 3,042; 3,120 | 4,584; 4,643 | 21; 25 | 7; 7 |
| 22 | 4 | pass | pass | 3,259; 3,329 | 4,666; 4,894 | 27; 33 | 11; 10 |
| 24 | 3 | pass | pass | 3,740; 4,676 | 4,829; 5,067 | 24; 30 | 10; 10 |

Disk use levels off. With plans, resident memory had not: the 24 domain replicas together still gained about 12 MiB a minute, and in seed 24 the
four of the parent 47. The live heaps were not measured, so a leak is not ruled out.

In seed 21 a rebooted switch got a flow's standby and active entries back in the same microsecond. The judge looked up when the path was last complete,
found the second line, and took the first for a new break. The first fix, to skip repeated states, rested on a wrong diagnosis and was replaced.
The same evidence now passes.

## Separate machines

Eight machines: one for the switches, gateways and client, four for the parent, and three for the domains. The client created or deleted 40 flows a second.

| Faults | Acknowledged | Lost | Slowest acknowledgement |
| --- | --- | --- | --- |
| Partition of each machine; a split of the parent; power loss of each, of all four, of all three, and of all seven | 18,000 | 0 | 13.0 s |
| One-way partitions of the domains' machines; the parent split for 42 s | 12,000 | 0 | 47.3 s |
| With plans: partial partitions; power loss of each, of all four, and of all three | 18,000 | 0 | 9.7 s |

## Upgrade from 0.2.0

The release's processes were stopped under traffic, and the new ones started on their directories: after SIGTERM, after SIGKILL, and from the
release's backups of every group. The changelog's two commands and another restart followed. Each time all 1,500 flows kept their revision,
state and paths, and no installed flow lost a packet. The switches were software switches. `UpgradeIT` repeats this on an archive of a small deployment.

The release's rule meters start at ID 1,024. The new fixed meters reach that only on a switch with 341 boundary ports, which was not tested.
