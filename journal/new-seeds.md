# New seeds at the end of version 0.6.0

18,000 new seeds ran in batches of 300, on four builds from 4b0a071e to e211de1d. No mode had the 5,000 that were the goal.

| Profile | Two tiers | Three tiers |
| --- | ---: | ---: |
| `FULL` | 2,400 | 2,400 |
| `FULL` with a lying parent replica | 600 | 300 |
| `FULL` with four honest replicas | 600 | |
| `MAINTENANCE` | 2,700 | 2,100 |
| `SUBSTATION` | 2,100 | 1,500 |
| `PREEMPTION` | 1,800 | 1,500 |

Thirteen failed. Any change of the messages gives a seed another course, so each fixed bug has a scripted test.

| Seeds | Cause | State |
| --- | --- | --- |
| 940004054 | [A group's member negotiated forever](bugs/bug-group-member-negotiates-forever.md) | fixed |
| 940018201 | [A futile trial ended a preemption](bugs/bug-futile-trial-ends-preemption.md) | fixed |
| 940024261 | [An activation waited for a past lag](bugs/bug-activation-waits-for-past-lag.md) | fixed |
| 940048246 | By its trace, [a liar had kept an entry](bugs/bug-liar-keeps-removed-entry.md) | It passes since that fix, perhaps only by another course. |
| 940051035 | [A region's failover cleared a finding](bugs/bug-region-failover-clears-finding.md) | open, with a test |
| 940093073 (`PREEMPTION`, two tiers) | A stream's receiver stayed refused although it fitted by preemption. Its trials failed twice a second with 24 paths credited. The one path that they skipped could not yield. | **open,** not traced further |
| 940002108, 940002234 | The checker rejected a provisional path beside an orphan, which the manual permits. | [checker corrected](changed-tests.md) |
| 940013024, 940020100, 940021062 | The checker rejected a new version of a flow within one switch that had seemed dead. | checker corrected |
| 940093190 (`PREEMPTION`, two tiers) | The same, when such a flow also gives up its standby entry | The checker still rejects it. |
| 940026127 (`PREEMPTION`, three tiers) | [One direction of a victim kept its entry](bugs/bug-victim-shows-installed.md), and the checker took its replacement for a move. | The checker still rejects it. |
