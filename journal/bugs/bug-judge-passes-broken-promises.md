# The judge passed runs that broke a promise

**Found by** a model-made review of the manual.

**Symptom.** A cut with a reroute p99 of 47 s ended in `PASS`. So did a flow that fitted and was refused for most of a run, and members of a diversity group on one link.
The replies of a bidirectional flow were not recorded, and a rightly refused bidirectional, grouped or pinned flow counted as a false refusal.

**Cause.** The reroute time was only a measure, refusals were searched at time 0 and at the end, and the judge predates those three rules.

**Fix.** Four new kinds of violation, and a trace of the replies through the switches' tables. `bench` keeps the times of a run that only missed a time bound, since
dropping it would improve the median.

**Small machines.** On 2 cores a cut takes 5 to 40 s, which says nothing about the system. The demo and `LabIT` are therefore untimed: they print the miss, and enforce
everything that they enforced before. The simulator's tests check the bound on virtual time.

**Rejected.** Choosing by the number of cores: the tests share a large machine with each other, and a verdict would depend on where the evidence is judged.

**Cost.** The judge searches once more for every 2 s of a run. Scripts that expect exit code 0 from a slow run need `--untimed`.

**Tests.** `TimeBoundsTest`, `RelatedFlowsTest`, `ViolationsTest`, and `LabIT.runJudgesBidirectionalAndGroupedFlows`.
