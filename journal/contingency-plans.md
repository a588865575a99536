# Contingency plans

**Problem.** Negotiating 43,000 flows after a cut takes 1.4 s, and would take 510 ms with free CPU time. A model-made prototype that
only activated one prepared plan measured 136 to 202 ms.

**Options** from that study: a catalogue of legs places 89% of the flows, and cannot prove a refusal. An untrusted planner needs every
rule stated twice. OpenFlow groups as indirection still change 33,000 entries. JDK 25 changes the CPU time by -7% to +5%.

**Choice.** The ordinary negotiation runs in an overlay for each large risk, and installs dormant hops. A domain reports that its part
of a risk has failed, which fires only the entries whose paths that part breaks. Activate and Go are two ordered hops. The update
engine is suspended meanwhile, and learns of the commits afterwards.

## Runs at full size during development

One run each, on a 32-core machine that also ran builds.

| Build | Activate sent | Go sent | Reroute p50 | Reroute p99 | Checks |
| --- | ---: | ---: | ---: | ---: | --- |
| First, at load average 280 | 186 ms | 1,077 ms | 1,330 ms | 1,468 ms | 64 violations |
| The same design, less load | 174 ms | 644 ms | 730 ms | 2,300 ms | 3 violations |
| Paced planning, SRLG fix | 119 ms | 489 ms | 589 ms | 2,554 ms | the lab's judge passes |

Activate and Go are counted from the first report.

## Faults that these runs found

- **A local flow's planned detour shared an SRLG with its survivor.** The parent does not know the SRLGs of a path that a domain placed.
- **1,008 planned refusals showed `installed` again for 0.8 s,** and set the p99. A local flow counted as compliant with one path until
  its domain refused it.
- **Planning saturated the parent.** Request to installed was 751 ms at the median before the cut, and 214 ms once all plans but the
  largest were paced at 2,000 entries a second. All plans of the reference network now take about 100 s, by calculation.
- **Not explained:** in the first run, 12 healthy paths were removed 18 s after the cut, while the starved parent changed its leader
  twice. Later fixes may or may not cover it.

## What the remaining time is made of

This is from log lines and one coarse profile, not from a roofline. About 120 ms pass until the parent has all reports and has
admitted the plan, 370 ms until the last domain is Ready, and 70 to 115 ms until the switches have the entries. No warm-up runs an
activation, so all three run on cold code, and the background load is about 20 of 32 cores. Those two are the next things to change.

## Against 0.2.0

Three alternating runs at 26e96493 are in [Performance](../docs/performance.md). The host was contended and the ranges overlap, so they
show no gain. In the one quiet pair the p99 fell from 1,299 to 788 ms, and every other time except the p50 and the overall outage
became worse. One run had an unexplained loss, whose evidence was not kept. Planning has since been paused while domains lag.

One more run at 141f8bfe, beside the test suite, passed the checks with a p99 of 4,125 ms: 25,749 of 41,478 entries were committed in time.
The activation's deadline (333 ms plus the congestion) is about what Ready takes, so a busy host falls back to negotiation.
