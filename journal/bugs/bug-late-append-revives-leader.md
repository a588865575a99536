# A follower took a stopped leader for alive

**Found by** `ReplicaTest.closedConnectionEndsATermWithoutATimeout`, which failed once on an overloaded machine.

**Symptom.** After a leader's orderly stop, the election waited for the timeout, which is an hour in that test. A loop of the test's steps, in six JVMs on two busy cores,
failed in 2 of 585 runs. With random delays of up to 200 ms in Ratis's handlers, it failed in 10 of 72.

**Cause.** A stopping leader records its stop over a new connection, which replaces its old one at the follower. The follower took the end of the new one for the leader's end.
The old one's thread could still be in an append, after which it recorded a contact, and its own end was ignored.

**Fix.** `PeerServer` reports a disconnection when the peer's last connection thread ends. With the delays, 0 of 895 runs failed.

**Failed attempt.** Reporting both ends. The follower then joined the election while its log still grew, so both followers stood: 7 of 307 runs needed a second term.

**Cost.** After an orderly stop, the election waits for an append in progress, as it does after a crash.

**Test.** `ReplicaTest.followerLosesAStoppedLeaderWhenItsLastAppendEnds`.
