# A link was `drained` while it carried traffic

**Found by** a model-made tester. A domain that was cut off from the parent repaired a local flow. The drain of a link on the new path
exited with 0, and cutting that link stopped the flow.

**Cause.** The state came from the parent's paths alone, which are out of date while the domain repairs its own flows.

**Fix.** The domain's reply says whether the element has any reservation: a path, a hop, a hold, or a path that a silent switch may still use.
If it has, and the parent knows of no blocked flow, the state is `draining`. An interior drain now also needs the domain's session with its
parent, but that alone would leave the time in which a status is in flight.

**Cost.** `drained` comes only once the old hops are gone, some seconds after the last move. A switch that is unread or silent can keep a drain `draining`.

**Tests.** `DrainProgressTest.domainReportsTheUseOfALinkThatItsParentDoesNotKnow`, and the gateway's `InteriorDrainStateTest`.
