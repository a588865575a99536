# Plans never settled in an idle network

**Found by** a model-made tester, on real processes.

**How it showed.** With 2,500 generated flows and no fault or request, 4 of 20 plans kept losing and rebuilding entries, and showed `building` after 120 s. Simulated, that took 50 to 200 rounds a second.

**Cause.** An entry that replaces its survivor frees the survivor's links in the plan, and holds its new ones. On a link that both have, a more urgent entry counted that hold as free, and took it.
The displaced entry's survivor then returned to the link, which displaced the urgent entry in turn.

**Fix.** A hold is revocable only where its end would free capacity. The parent neither frees nor holds a shared boundary link, and a domain omits shared links from what a request may displace.

**What failed.** Omitting the shared links from a domain's holds altogether counted a candidate's as real load until its survivor was freed, which displaced more urgent entries.

**Cost.** None measured. The simulated network needs no round after 40 s.

**Test.** `PlanStabilityTest` failed before, for a boundary link and an interior one.
