# A group with empty disks forgot an applied network

**Found by** a model-made tester, on real processes with Open vSwitch.

**Symptom.** A domain restarted with empty disks, and the flows of an endpoint that `network apply` had added stopped. A repeated command printed
"No changes."

**Cause.** The applied inventory was only in the group's store, and `inventory.pb` kept that of `init`. The command compared with its own copy, and
did not ask the domain.

**Fix.** An inventory has a revision. Each replica writes the committed one to its `inventory.pb`, and the command writes it to the master copy. A
controller starts with the higher revision of the file and the store, so an older backup does not undo a change either. The command asks every
group, and repairs one that differs.

Earlier releases stored no revision. At first such an inventory won every tie with the file, and a model-made tester undid a change with a backup of
0.3.0. The inventory that is in use at the upgrade now gets revision 1. Only a leader gives it that: a first attempt let followers do so too, and one that was
replaying its log made an earlier inventory the newest.

A parent replica that missed a change, and then takes part in a restore, starts with another inventory than the others. It counts as the one
faulty replica until the next generation reads the inventory from the store.

**Cost.** `network apply` waits 5 s for a domain that is down and should be unchanged, and 0.5 s for each further one. It then warns and goes on.

**Tests.** `NetworkUpdateTest.networkOutlastsAnOlderBackupAndEmptyDisks` and `repeatedUpdateRepairsADomainWithOldDirectories`;
`StoredInventoryTest`; `NetworkChangeTest.backupWithRemovedElementsIsRestored`.
