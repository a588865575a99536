# `restore --other-deployment` stops domains, or misdelivers

**Found by** a model-made tester, on real processes.

**How it showed.** With every group restored after a new `init`, domains threw `the store has no leg with ID` in every term. With only the parent restored, after an earlier removal of an endpoint, up to 842 frames reached another host.

**Cause.** A new `init` draws new keys for leg IDs, and numbers the elements afresh. A backup had its inventory only after a `network apply`. The switches' rules have the old endpoint numbers, so a new domain gives a label that is in use to another host.

**Fix.** Every backup has its inventory, and `--other-deployment` installs it. The command refuses a backup whose numbers differ from the directory's, unless the operator states with `--skip-number-check` that every group is restored.
A domain whose store has legs of another key drops them, and adopts its switches.

**Cost.** The parent alone cannot be restored into a deployment with other numbers. A backup of 0.5.0 needs the option.

**Test.** `RestoreIT` and `ForeignStoreTest`.

**Rejected, by reasoning.** Translating the parent's records to the new numbers would not help: the misdelivery begins when the new domain rewrites a switch, with or without a restore.

A domain that starts without its backup has other leg IDs, which [had the routes that enter it failed](bug-new-leg-key-interrupts-transit.md).
