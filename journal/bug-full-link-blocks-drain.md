# A full link made a drain `blocked`

**Found by** a model-made tester. Four flows filled the links that their old and new paths share. Two moved, and the drain was `blocked` with `no_capacity`.

**Cause.** A moving flow is reserved twice on a shared link, so the residual is negative. That took the credit of the next flow's own reservation.
Two such refusals counted as final.

**Failed attempt.** Counting a negative residual as zero beside a credit let all flows move at once (920257f6). It also let flows keep a link that a released liar
had overbooked, which nine cases of `LiarRecoveryTest` showed. The ledger cannot tell the two kinds of deficit apart.

**Fix.** A scan forgets the `no_capacity` refusals if any flow has moved since the last scan. So such a flow is blocked only when nothing moves any more.

**Cost.** Over a link with no room at all, flows move one at a time, two a second.

**Test.** `DrainProgressTest.flowsMoveOverLinksThatTheyFill`.
