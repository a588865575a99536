# A change of the network ended a drain

**Found by** a model-made tester, on real processes with Open vSwitch.

**Symptom.** `network apply` removed the only boundary link of a drained SRLG. New flows took its interior link, and the drain still showed `drained`.

**Cause.** The SRLG became private to one domain, but its drain was stored in the parent, which tells the domains only of shared ones.

**Fix.** A shared SRLG stays shared for good. The same mistake had other forms: a drained private SRLG that becomes shared, and a drained link or switch
that passes to another group. The command reads each group's drains, and refuses a change that gives one of those elements to another group.

**Failed attempt.** The first fix kept an SRLG shared only while the network had it, and had each group check the elements that left it. A model-made tester
ended a drain with two changes, a removal and an addition, and with the removal of the whole domain.

**A regression of the second fix.** It moved the check from the groups to the command, and its test no longer drained between the check and the change. A model-made review
of the changed tests found that such a drain ended silently. The command now reads each group's drains again after that group's step, and changes all groups back if one would end.

**Limit.** The drains of a domain that does not answer are not checked; the command warns of it.

**Rejected design.** Refusing to remove a drained SRLG. An operator who retires a duct would have to undrain it first.

**Cost.** The parent goes on learning which legs are in an SRLG that was once shared.

**Tests.** `NetworkUpdateTest.srlgStaysSharedWithoutABoundaryLink`, `drainedSrlgCannot*` and `drainAfterTheCheckRollsTheChangeBack`.
