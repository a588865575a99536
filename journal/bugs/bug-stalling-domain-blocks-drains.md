# One domain could stop every drain

**Found by** a model-made tester. A domain stalled the 10,000 flows that end in it. The drain of an unrelated link moved nothing for as long as that lasted.

**Cause.** No move started while over 1,024 flows were queued or in an update, and a domain decides that number for its own flows.

**Fix.** Moves yield for at most 2 s. They still queue behind repairs and requests.

**Cost.** In a storm of over 2 s, up to 512 moves wait in the queue beside it.

**Test.** `DrainProgressTest.domainThatStallsItsOwnFlowsBlocksNoOtherDrain`.
