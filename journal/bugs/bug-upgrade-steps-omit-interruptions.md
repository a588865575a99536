# The upgrade steps omitted two interruptions

**Found by** a model-made tester, who followed the steps on real processes. Only the steps have changed, so neither has a test.

| Symptom | Cause | Change |
| --- | --- | --- |
| Each flow lost packets for 0.3 to 0.9 s, although "forwarding continues throughout". | The new `rmem_default` needs a restart of `ovs-vswitchd`, which erases its tables. | The step no longer asks for the restart, and the tester's upgrades without it lost no packet. The old input buffer stays until the daemon's next start, as the changelog says. |
| A pinned flow whose link was cut under 0.2.0 stayed `refused` after the upgrade and the repair. | Inferred: that release stored no lost path. | The steps have the operator reoptimize those flows by name. With that request added, the tester's script passed in one run. |
