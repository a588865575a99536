# The containment bug that a development build had fixed

The notes on a build that was never released said that a review had found and fixed one breach of containment, without naming it. That build's work is in this version, with two such reviews.
Each found one breach, and both fixes are here:

| Review | Breach | Test of its fix |
| --- | --- | --- |
| [Third](../replaced-tests.md#third-review) | A domain that failed its own urgent flows delayed other flows' preemptions by 4.5 s. | `PreemptionTest.domainThatFailsItsOwnFlowsDelaysAnotherFlowsPreemptionByOneDeadline` |
| [Fourth](../replaced-tests.md#fourth-review) | A stalled domain filled the window of negotiations, and delayed a bystander by 1.4 s. | `NegotiationWindowTest.oneStalledDomainDelaysNoStart` |

The fourth belongs to that build's last check, so it is probably the one. The first fix leaves [two cases](../preemption.md#whose-trials-go-first), which are among the known issues.
