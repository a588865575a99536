# A new leader wrote a logged move onto a link that it knew to be down

**Symptom.** `UnconfirmedChangeTest.newLeaderKeepsTheOldPathIfTheNewOneIsCut` failed after an unrelated change of timing. A sweep of its seed and request time failed 6 of 1,499 runs:
the flow lost its healthy old path, which violates `FailStatic`.

**Cause.** The controller takes failed paths from their flows in a step. If the last switch's barrier reply followed a loss of signal in one batch of inputs, the driver wrote the logged entries before that step.

**Fix.** Before a switch is written, its flows with an unconfirmed move are checked against the links' present state. The same sweep then passed.
