# One token could fill the parent's backlog for all others

**Found by** a model-made review of the [shared limits](../credentials-and-copies.md#one-tokens-share).

**Symptom.** While one token's 60,000 new flows waited, every other token got 429 for a batch that changed stored flows. Above 200,000 they got it for every change.

**Cause.** The backlog is a count of queued flows and uncommitted writes, which have no owner.

**Fix.** `BacklogShares` divides it in proportion to the tokens' latest accepted changes, and the others' part counts two thirds, as in every other limit.

**Rejected, by reasoning.** An owner in each queued flow would need counting in every queue of the update engine, and a storm's flows have none.

**Cost.** With several tokens the backlog can reach one and a half times its limit. A new controller knows no earlier owners, so it charges every token in full until it has accepted a change.

**Not fixed.**

- The flow limit is what the heaps hold, and the manual promises all of it to a deployment with one token. Room for a second token needs a lower limit for the first, or a reserve with a stored owner for each flow: a quota, which is a new feature.
  Any operator's token may delete any flow, so the others are not locked out.
- About ten tokens that each exhaust a limit leave nothing. No bounded resource can give every one of 10,000 tokens a useful share and one token all of it.

**Tests.** `SubmitTest.backlogOfOneTokenRefusesNoBatchOfAnother`, `BacklogSharesTest`.
