# An export can miss a flow that is renamed meanwhile

This describes release 0.4.0. [Credentials and copies](../credentials-and-copies.md) has the later fix.

**Found by** a model-made tester, as a lead. It was reproduced only against scripted responses.

**Symptom.** A flow is deleted, and put again under an earlier ID, between two pages of `flow export`. The file has neither ID. A page has 10,000 flows, so a smaller export is a snapshot.

**Cause.** The export lists pages in order of ID, and only each page is a snapshot.

**No fix was tried.** Listing again until all pages have one `sequence` never ends under steady changes. Following the events needs a read of each changed flow.

**Test.** `ScriptedGatewayTest.exportHasAFlowThatIsRenamedBetweenItsPages`, which is expected to fail.
