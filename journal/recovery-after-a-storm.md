# Recovery after a storm

## Problem

After 63 cuts and all their repairs, a model-made stress test found 192 of 10,000 flows refused on an intact network. No flow may displace a committed one, and nothing moves a healthy flow, so the others kept their detours.

## Options

The simulator ran that storm's cuts on `lab generate --domains 10 --switches 500 --flows 10000`, without the changes of flows. The reoptimization began 30 s after the last repair, while three links still counted as flapping.
Each row is one run. The counts are of flows that were installed before the storm.

| `flow reoptimize --all` | Refused before | Refused after | Moves | Virtual time |
| --- | ---: | ---: | ---: | ---: |
| Shortens each flow once, as in 0.4.0 | 318 | 34 | 4,115 | 13 s |
| The same, four times | 318 | 2 | 6,846 | 79 s, with pauses of 10 s |
| Returns flows to a baseline, then shortens (b1aa8fd0) | 288 | 2 | 6,476 | 75 s |
| **Also clears the links that blocked flows lack** | 317 | **0** | 7,299 | 50 s |

Shortening cannot be enough: a flow whose path is cut can take a shorter link that a tighter flow has just lost, and then nothing is shorter. `DetourReturnTest` has that case.

The first guess was that the earlier assignment always fits again. It does not: about 20 flows that had been refused before the storm got the capacity that it freed, and are committed. Hence the third stage.

A flow's first path would be a poor baseline, since later flows take what it leaves. The baseline therefore follows all flows for as long as none lacks a path. It is logged only for flows that differ from it, and only once a flow has been
blocked for 3 s. A reroute pays one list append for each change of a flow; the comparisons wait up to 2 s for its end. Their cost at full size is not measured.

## Real processes

One run of the storm on a saturated machine, where domains failed over and reroutes took up to 45 s. The alarm was raised. In 60 s the reoptimization made over 2,600 moves and lost no packet, and `no_diverse_path` fell from 364 flows to 58.
The run ended before it did. Absent domains had left links unconfirmed, which made the returns skip flows and end early. They now wait for such a domain; that is tested only in the simulator.

## What remains

- The baseline has only the top group's boundary links. Inside a domain or a region, only the shortening frees capacity.
- A restart of the parent within 3 s of the first blocked flow loses the baselines, and leaves the other stages.
- A flow that stays blocked keeps the baseline from following the others.
