# A restarted parent briefly showed a flow into an absent domain as `ok`

**Found by** a model-made tester, on real processes.

**Symptom.** The flow delivered nothing, and showed `ok` for 1.1 to 1.4 s after a restart of the parent, or for 0.5 s after that of a region.

A down access port showed `ok` for 1.2 s after a region's restart.

**Cause.** A child counts as silent only after the grace period, and only down access ports were restored. A region's Hello can precede the end of that period, or the
report of any child, and it replaced the region's earlier findings with none.

**Fix.** A flow's health is no better than in its restored record until each child has reported or counts as silent. From its Hello on, a region counts each child that has not reported as silent.

**Cost.** After a restart, an absent child delays the improvement of any flow's health by the grace period. One scan follows, and none for each Hello.

**Failed attempt.** A fixed period from the controller's start ended too early, because the children's first answers extend the grace period.

**Test.** `RestoredHealthTest`.
