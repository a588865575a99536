# A restarted parent refused flows before their domains could connect

**Found by** a model-made profile of `wolders` `fiber-cut-parent-down`.

**Symptom.** In two of three runs, 8,000 and 8,900 flows showed `refused` for about 10 s, and all but 1,500 and 2,100 were installed afterwards.

**Cause.** The 1.5 s that a new controller waits for its children counted from before it loaded the store. Loading took 2 to 3.4 s, and the 40 sessions opened over another
2 s. So the repairs of the first children started while the others counted as unreachable. The wait for [witnesses of the log](bug-unnoticed-parent-loss.md) ended as early.

**Fix.** The first Hello restarts the period, and so does the first of each further child within it, until half have answered. Regions share the code.
In one run with it, the parent refused 2,016 flows of the cut, against 2,290 and 5,820 in those two. That run lost its sessions to [another bug](bug-unreachable-destination-shows-ok.md), and still had 62 transient false refusals.

**Cost.** The flows of a child that is really absent are refused later, by the time that half of the children take to answer. A liar can lengthen the wait once, by 1.5 s, and only while
more than half of the children are absent.

**Test.** `SlowStartTest`.
