# The judge and the generator

**Problem.** The project's tests must judge a run without outside tools, and users must be able to repeat the reference
run. A judge that shared the controllers' path search would share its blind spots.

**Search.** `FlatSearch` is A* with branch and bound on shared risks, and serves both. It branches on the risk with the
longest detour, so one unavoidable risk proves a refusal right at the root. It agrees with exhaustive search on 3,000
random networks, and left none of the 1,912 refusals of a 120,000-flow run undetermined.

**Comparison.** The judge was written from the rules alone, and then compared with an independent checker on real
evidence: 17 small runs, many of them broken by an overloaded machine, and one of 120,000 flows. What it had wrong:

- It searched for false refusals only at the end, and missed those at time 0.
- It expected `paths.jsonl` to cover the initial load, and a repeated put to raise the revision.
- It reported the teardown of a deleted flow as an incomplete path.
- It dated the final listing from the end of the run, which can be seconds later.
- It excused a late request that had waited for an earlier one.

After these fixes the violation counts were equal on the runs that were compared again. The large run gave the same four
violations and the same reroute p99 from both. Reading and judging it took 13 s on a loaded machine.

**Long-haul SRLG.** The generator routes all flows first, and then takes, domain by domain, the link whose unaffected
flows come closest to an equal share of the target. Making those links an SRLG moves some diverse flows off them, so it
routes again before it sizes the links. The default size gives 64 links, 25 domains and 41,688 flows, in 19 s on six
threads.

**Known difference.** In one run, where flows stayed falsely refused to the end, the judge counts their reroute as
infinite and the other checker does not (p99 63.9 s against 61.8 s). Both fail that run.
