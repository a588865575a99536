# What the seeds could not see

## Problem

Version 0.2.0 passed 100,000 seeds and then gave wrong answers on the first slow control channel. The seeds ran on fast machines, with
faults of at most 2.5 s and at most 40 updates, and their liar changed fields at random, so it soon incriminated itself. The checker never
compared the API with the tables, excused every path that was never complete, and let any path be shut that had ever had a failure.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How to reach the load thresholds | Thousands of flows; or thresholds drawn from 1 to 8 | Drawn thresholds. The checker is quadratic in the flows, so only 1 seed in 50 has ten times as many. |
| How to keep old seeds | A second random stream for the new draws; or a named profile | A profile. New faults change a run wherever their numbers come from. |
| Where the lies live | In the lab, with a copy in the simulator; or one module | One module, so a lie that a seed finds useful also runs on real processes. |

A pinned seed keeps its scenario, but not its interleaving. Seed 23216 stopped failing before its fault was fixed, when unrelated changes
moved its messages. So a fault of timing also needs a scripted test.

## What the new seeds showed

On the old update path, 76 of the first 300 seeds failed. On the old scenarios the stricter checks alone failed 1 of 300, so most of
the gain came from the conditions and faults. On `small`, `port_flap` left 164 flows without a reroute, and `plausible_costs` left three
flows above their latency bound and three links overloaded after the liar's recovery.

The new engine passed its scripted tests, and the seeds then found the faults that `pinned-seeds.csv` lists. Two had one cause:
**the congestion allowance hid a fault.** It is four times the children's median lag, which also rises when the parent itself has stalled,
or when most children are dead. A late report then counted as current, and health stayed `ok` without end.

## Wrong guesses in the checker

- *Only the time since the repair decides whether a path may be shut.* A parent decided on a current report and was then cut off for 2 s,
  with the command in its socket. No design can recall that, so the clock stops while the way to the switch has a fault.
- *An outage ends when the switch has power.* It ends when the switch has its rules again, which took 1.5 s more in one seed.
- *`deleted` means that the entry is gone.* A switch that is cut off keeps it, and its neighbours have confirmed that they drop its packets.
- *Health is `ok` 30 s after the last fault.* Proving that a 1% loss has ended takes 512 packets, and a simulated flow sends 10 a second.
