# A restore after a new `init` removed the flows of a later network

**Found by** a model-made tester, on real processes.

**Symptom.** The backups preceded a `network apply`. After a new `init` and their restore, the flows at a later endpoint stopped without an orphan or an alarm, and a flow on a later link lost 4 s of frames.

**Cause.** `restore --other-deployment` installed the backup's inventory, and a domain deletes the rules of the elements that it lacks.

**Fix.** The restore adds the elements that only the network of `init` has. Their rules are adopted, and their flows become orphans.
The first fix did so only if that network merely extended the backup's. Now an element that it lacks, or has changed disruptively, stays as in the backup, beside the additions: either network may be the earlier one, and the next `network apply` decides.

**What stays.** Nothing records the numbers that later endpoints had, and `init` only guesses them from their order. A wrong guess makes the domain delete the rules, as before, unless two later endpoints share a switch: then each could get the other's packets.
So the restore omits those, and their flows stop. Comparing the numbers with the switch's delivery entries would tell, but was not built.
A group keeps the backup's inventory if an element of the backup would share a port, a datapath ID or an address with one of `init`, since no inventory can hold both. So does a restore with `--skip-number-check`.

**Tests.** `InventoryUpdateTest.backupOfAnotherDeploymentGetsTheLaterElements`, and those that follow it. `backupGetsALaterEndpointAtThePortOfARemovedLink` is expected to fail.
