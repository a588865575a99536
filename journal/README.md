# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. It describes the code of its time; [the manual](../README.md) describes today's.
The [known issues](../docs/known-issues.md) list what is unsolved, and [`bugs/`](bugs) has one file for each bug that was investigated.

Figures name synthetic reference workloads, which are not in this repository. `wolders` has 40 domains, 6,000 switches and 120,000 flows, like the default of `lab generate`. `small` has 8 domains and 1,500 flows,
`regions` 12 domains in 3 regions and 5,000 flows, and `regions-large` 48 domains in 6 regions and 40,000 flows. `check-run` is a model-made checker of the lab's evidence that is independent of the judge.

## Path search and allocation

- [The abstraction, and path search over it](abstraction.md)
- [One allocator](allocator.md)
- [The children's side of the allocator](allocator-children.md)
- [The parent's bulk search](bulk-search.md)
- [The parent's searches](parallel-search.md)
- [Refusals in a full network](refusals.md)
- [Large shortages](shortages.md)
- [Shortages and slow machines, on many machines](slow-machines.md)
- [New seeds at the end of version 0.6.0](new-seeds.md)
- [The order of rank](order-of-rank.md)
- [Preemption](preemption.md)
- [Recovery after a storm](recovery-after-a-storm.md)
- [Bidirectional flows and diversity groups](flow-rules.md)
- [Diversity groups: connect first, on a provisional path](provisional-paths.md)

## Updates and plans

- [The update protocol, and what a controller logs](update-protocol.md)
- [The update engine](update-engine.md)
- [Routes that are ending](route-retirement.md)
- [Contingency plans](contingency-plans.md)
- [Plans as cached holds](plans-as-holds.md)
- [One deadline for flows that need the late domain](one-deadline.md)
- [Denied paths](denied-paths.md)
- [The third tier](regions.md)
- [Regions at size](regions-at-size.md)
- [Faults in regions, and late children](faults-in-regions.md)

## Speed

- [Where the time goes](where-the-time-goes.md)
- [Baseline](baseline.md)
- [Reroute speed: JVM options and pacing](reroute-speed.md)
- [The parent in a reroute storm](reroute-storm.md)
- [The parent's controller thread](parent-speed.md)
- [The storm as a pipeline](parent-pipeline.md)
- [The cut without a plan](unplanned-cut.md)
- [The domains in a reroute storm](domain-speed.md)
- [The speed of an activation](activation-speed.md)
- [The work around the allocator](flat-work.md)
- [Cache misses on the parent's thread](prefetching.md)
- [The parent's searches and garbage in an unplanned cut](parent-garbage.md)
- [The wait for grants, and the window, in a storm](grant-wait-in-a-storm.md)
- [The domains' CPU time, a second attempt](domain-costs.md)
- [The cost of normal hours](steady-state.md)
- [Switch speed](switch-speed.md)
- [Speed of the other interfaces](interface-speed.md)
- [The controller process: threads, limits and JVM options](process-runtime.md)
- [What the fixes of 0.4.0 cost in the fiber cut](cost-of-bug-fixes.md)
- [A domain's batches, and its writes to the switches](domain-batches.md)

## Containment and detection

- [Contracts for each port pair](contracts.md)
- [Charging a liar all the time that it costs](deadline-accounting.md)
- [Removing the known weaknesses](known-weaknesses.md)
- [Checking a recovered liar](liar-recovery.md)
- [Charging the parent's costs to their cause](parent-floods.md)
- [Loss detection that proves what it finds](loss-detection.md)
- [Verification inside a domain](interior-verification.md)
- [Evidence inside a domain](evidence-inside-a-domain.md)
- [Status without evidence](status-without-evidence.md)
- [Wrong answers around failovers and restarts](status-across-failovers.md)
- [Overload taken for a fault](overload-taken-for-a-fault.md)
- [Silent children](silent-children.md)
- [Late is not faulty](late-is-not-faulty.md)

## Replication and recovery

- [A parent that tolerates a lying replica](byzantine-parent.md)
- [Running the parent's controller on every replica](parent-replay.md)
- [Messages in parts](messages-in-parts.md)
- [The Raft library](raft-library.md)
- [An orderly restart while a Raft peer is lost](raft-orderly-restart.md)
- [Leadership that follows reachability](leadership-handover.md)
- [A warm takeover](warm-takeover.md)
- [The restart of the parent](parent-restart.md)
- [Restarts and restores of the parent without an operator](parent-recovery.md)
- [Forced recovery](forced-recovery.md)
- [Lost state](lost-state.md)
- [Lost state: remove nothing on a guess](orphans.md)
- [Withheld flows](withheld-flows.md)
- [Stored requests that no longer fit the network](stored-requests.md)
- [The loss of a site, and rolling upgrades](sites-and-upgrades.md)

## Switches and traffic

- [Labels and the order of switch changes](labels.md)
- [The OpenFlow driver](openflow-driver.md)
- [Meters and queues](meters-and-queues.md)
- [Headroom: the link pays for labels and framing](headroom.md)
- [Switch capacity](switch-capacity.md)
- [Switch timeouts measure progress](switch-timeouts.md)
- [The setup of Open vSwitch, and its check](switch-setup.md)
- [Station LANs, any IP traffic and Ethernet streams](station-traffic.md)
- [Copies at the ingress: 1+1 and several receivers](copies-at-the-ingress.md)

## Interfaces and deployment

- [The gateway: a mirror, a compacted feed and idempotency keys](gateway.md)
- [Admission control and flow limits](admission-control.md)
- [Drains, reoptimization, what-if and traces](operations.md)
- [What-if from an overlay, and the return of pinned flows](what-if-and-pinned-flows.md)
- [Repairs in service](repairs-in-service.md)
- [True outcomes in the command line and the console](true-outcomes.md)
- [Alarms about flows, and their export](alarms-and-exports.md)
- [Availability and descriptions](availability.md)
- [Corporate login](corporate-login.md)
- [Safe defaults of a deployment](safe-defaults.md)
- [Credentials, copies and shared limits](credentials-and-copies.md)
- [An OpenFlow authority for each domain](openflow-authority.md)
- [Contradictions in the manual](manual-contradictions.md)

## Test tools

- [Tests that failed now and then](unreliable-tests.md)
- [The deterministic simulator](simulator.md)
- [What the seeds could not see](simulator-coverage.md)
- [The lab's faults, processes and client](lab.md)
- [The lab on many machines](many-machines.md)
- [Ten times the size](ten-times-the-size.md)
- [Runs at the limits](runs-at-the-limits.md)
- [The judge and the generator](judge-and-generator.md)
- [The software switch: liveness, cost and evidence](software-switch.md)

## Model-made checks and reviews

- [Containment: an independent review](containment.md)
- [Second containment review](containment-review-2.md)
- [Third containment review](containment-review-3.md)
- [Independent fault tests](fault-tests.md)
- [Independent checks of the rebuilt update engine](release-checks.md)
- [An operator's check](operator-check.md)
- [A check of substations, shortages and the upgrade](substation-check.md)
- [A check of takeovers, preemption and the control room](independent-check-of-takeovers-and-preemption.md)
- [The check of release 0.5.0](release-check.md)
- [Every scenario with 0.4.0](full-size-scenarios.md)
- [Checks that had been loosened](loosened-checks.md)
- [Tests and checkers that changed after 0.4.0](replaced-tests.md)
- [Tests that changed for 0.6.0](changed-tests.md)
