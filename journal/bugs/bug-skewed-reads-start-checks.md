# Slow flows started checks of healthy routes

**Found by** `DetectionScaleTest.slowFlowsInPhaseWithTheSweepsStartFewChecks`, when [additional barriers](bug-hung-switch-delays-reroute.md) shifted its schedule.

**Symptom.** 200 healthy routes started 21 checks in 10 s, and 6 to 17 in 19 other schedules. No check found a loss.

**Cause.** The screen took a difference for growing if it was one above its maximum, and then two. A packet in flight explains one, and the skew of the two reads the other.

**Fix.** While the downstream counter advances, a slow route's excess of two must last for two sweeps. In 20 schedules no check started.

**Cost.** A partial loss of a route below 30 packets a second can be checked one sweep later. A total loss is checked as before.
