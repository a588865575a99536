# A liar can confirm legs whose sum exceeds its contract's ceiling

**A limit. No fix exists without a new format of contracts.** This is a proof, and no code was run.

**Found by** a [model-made review](../containment-review-3.md). Its pinned test has been [replaced](../replaced-tests.md).

**Cause.** A [contract](../contracts.md) has the shortest and the widest path between each two ports, and nothing else.

**Proof.** The test's domain x has two switches and one link of 1,000,000 kbit/s, and confirms two legs of 600,000 kbit/s. Give it a second, equal link between the same switches.
No shortest or widest path changes, so neither does the contract. That domain confirms both legs honestly, and the liar can send exactly its messages.
So a parent that rejects the second leg of the liar also refuses a flow that fits in the honest domain. Only the flows' packets tell them apart, after the installation.

A fix needs the minimum cuts in the contract. [Known weaknesses](../known-weaknesses.md) lists the obstacles to that design.
