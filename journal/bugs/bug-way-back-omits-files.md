# The way back from an upgrade omitted files outside `data/`

**Found by** a model-made tester, on real processes with Open vSwitch.

| Symptom | Cause |
| --- | --- |
| An endpoint was removed after the upgrade. With the backups restored, the parent of 0.3.0 threw `unknown endpoint` in every generation. | This release rewrites `inventory.pb`, and 0.3.0 does not fit a store to it. |
| With the backups restored, no switch connected to 0.2.0. | The switches trusted only their domain's new OpenFlow authority. |
| With the backups restored, the gateways of 0.4.0 exited: `created_at_ms` is not a field of that version. | `bulkhead upgrade` gives the tokens in each gateway's `config.json` an expiry. |

**Fix.** The manual's procedure was incomplete, and now saves and puts back these files. The older releases cannot be changed, and no controller can replace a switch's authority.

**Rejected.** Writing the newest inventory under another name. The master copy and the switches would still need the same step.

**Test.** None in the build, which has no binary of an older release. The tester's scripts pass with the files put back.
