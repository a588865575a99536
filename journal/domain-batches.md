# A domain's batches, and its writes to the switches

**Problem.** A model-made study counted 19 switch messages for each rerouted flow, and blamed half of an unplanned cut's time on the installation.
Batches were 50 ms apart in a storm.

## Method

A throwaway build gave each step, command, commit and flush a time stamp, and counted the messages and socket reads of the switch host.
*Small* is 5 domains, 750 switches and 15,000 flows on 4 cores. *Full* is `wolders` on 32 vCPUs, of which other work took 5 to 15. All figures are single runs.

## Messages are cheap, and writes are not

A message costs about 1 µs. A write with its reply costs about 70 µs in four threads, and a commit 4 ms in three processes. So the changes below remove writes, and leave the
meters, barriers and reads that share a write with something else.

| Before | Change | Writes that it removes |
| --- | --- | --- |
| Each tick gave the generation to every switch of a domain that had logged anything. | Eight switches get it, in turn. One that is ahead of the log shows a loss of state. | Up to 12,000 a second in normal hours. *Small* had 0.9 role requests for each switch and tick; *Full* now has 0.2. |
| A batch wrote each switch twice: the changes during the commit, and the generation after it. | A new segment needed no generation, since the adoption keeps segments that the log lacks. **Reverted:** if no other switch was ahead, [a new leg took its label](replaced-tests.md#the-generation-of-a-new-segment). | One for each switch that a batch only gives segments |
| A switchover had a role request and two barriers. | It is two flow-mods and has no reply. No packet reaches a standby while there is an active entry, so their order is free. | Every reply of the first 100 ms |
| Broken paths lost their entries during the commit. | They lose them with the generation. Moves wait for that batch, which adds one commit to a local repair. | One for each ingress switch |
| A move waited for the segments of all held legs. | It waits only for its own, and for releases. | None; it shortens the wait |

## Pacing

| Option | Result |
| --- | --- |
| None: the next batch follows the last commit | Not built. By the costs above, 40 batches in each domain take 6 CPU-seconds for the commits alone, and a reroute of 500 ms has 16. |
| 50 ms whenever commands are frequent | Kept. The last flows of a storm, in batches of a few, wait as long as the first, in each round. |
| 15 ms, plus 0.15 ms for each switch written | Built in 0a3f1f9c, and removed. A *Full* run without plans had 26,600 batches with it, and an earlier one 18,300 without; the parent changed in between. It showed no gain at p99, since the flows wait for the parent. Try it again once a cut takes under a second. |

**Wrong guess:** that changes sent during the commit shorten a batch. Its acknowledgement still waits for the generation, which can only follow the commit.

No change above has been timed alone. The counts of writes follow from the code and `SwitchWritesTest`.

## Fewer plans

Of about 310,000 entries that a study counted in the plans of `wolders`, 43,000 serve the largest risk. Building the others took 45 s, during which the domains used 11.5 cores in place of 6.3.
By default, further plans now end at 50,000 entries in all. *Full* then had 10.0 cores of controllers before the cut, against 9.5 without plans and 21 at first; the telemetry changed in between.
The cuts that lose their plans affect 5,000 to 20,000 flows, and their time without one was not measured.

| Option | Why not |
| --- | --- |
| A default budget of one entry for each flow | It still builds about twelve plans, and none for a risk that is larger. |
| One exempt risk of any kind | A domain's false interior risk would displace the largest real one. |
| No plans | The cut takes 0.4 s with one, and over 4 s without. |

## What stands in the way of a planned cut of 250 ms

One *Full* run, with the switches' threads at niceness -8 and 8.6 cores taken by other work. The checker's figures for main on a machine of its own were 419 ms at p99, and 178 ms for the standbys,
without that niceness. The switches' threads now have -4, which is the lab's gain and is not measured alone.

| Event, in ms since the cut | Median domain | 90% | Last |
| --- | ---: | ---: | ---: |
| A loss of signal is confirmed | 9 | 18 | 55 |
| Its last switchover is sent | 111 | 129 | 173 |
| It starts on Activate | 114 | 136 | 195 |
| It is Ready | 206 | 311 | 321 |
| It starts on Go | 337 | 342 | 415 |
| It has sent its ingress entries | 362 | 384 | 446 |

The reroute p99 was 447 ms, and the standbys' 57 ms at the median and 153 at p99.

- **The machine is full.** The 0.37 s took 8.4 CPU-seconds. The domains' controller threads ran on 5.8 cores and waited for 14, and the compilers took 2.6.
- **The largest domain decides the p99.** It took 150 ms for Activate, with 5,500 hop changes and 4,200 flows, and then stood for 94 ms, probably in a collection.
- **A planned hop costs a new meter and a new entry,** and the cut has about 57,000. Fewer routes, or meters that exist before the cut, would remove most of Activate. Neither was built.
- **A failure notice passes five threads in each domain,** and each waits for a core. With the parent down, an earlier study measured 64 to 89 ms.
