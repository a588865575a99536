# A restore after a new `init` removed the flows of a later network

**Found by** a model-made tester, on real processes.

**Symptom.** The backups preceded a `network apply`. After a new `init` and their restore, the flows at a later endpoint stopped without an orphan or an alarm, and a flow on a later link lost 4 s of frames.

**Cause.** `restore --other-deployment` installed the backup's inventory, and a domain deletes the rules of the elements that it lacks.

**Fix.** If the network of `init` only extends the backup's, the restore adds the later elements. Their rules are adopted, and their flows become orphans.

**What stays.** Nothing records the numbers that later endpoints had, and `init` only guesses them from their order. A wrong guess makes the domain delete the rules, as before, unless two later endpoints share a switch: then each could get the other's packets.
So the restore omits those, and their flows stop. Comparing the numbers with the switch's delivery entries would tell, but was not built. A network that has also lost or changed an element, or a restore with `--skip-number-check`, keeps the backup's inventory too.

**Tests.** `InventoryUpdateTest.backupOfAnotherDeploymentGetsTheLaterElements`, and the two that follow it.
