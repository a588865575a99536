# A change of the network ended a drain

**Found by** a model-made tester, on real processes with Open vSwitch.

**Symptom.** `network apply` removed the only boundary link of a drained SRLG. New flows took its interior link, and the drain still showed `drained`.

**Cause.** The SRLG became private to one domain, but its drain was stored in the parent, which tells the domains only of shared ones.

**Fix.** A shared SRLG stays shared while the network has it, and for good if there is an external domain, whose links the utility cannot see.
The same mistake had other forms: a drained private SRLG that becomes shared, and a drained link or switch that passes to another group. Those
changes are refused.

**Rejected design.** Refusing to remove a drained SRLG. An operator who retires a duct would have to undrain it first.

**Cost.** The parent goes on learning which legs are in an SRLG that was once shared.

**Tests.** `NetworkUpdateTest.srlgStaysSharedWithoutABoundaryLink` and `refusalAfterTheCheckIsRolledBack`.
