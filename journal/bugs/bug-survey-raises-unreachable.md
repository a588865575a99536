# The import of an orphan raised `domain_unreachable`

**Found by** the model-made [check of release 0.5.0](../release-check.md#findings), once, on an overloaded machine.

**How it showed.** The critical alarm stood for 1 s, for a healthy domain that lost no packet.

**Cause.** A takeover needs a new survey, so the parent ends the source's session. The alarm counted the 1.5 s of a failover from then, although the reconnection, the Welcome
and the Hello were the parent's own request. The start of a recovery ends all sessions likewise.

**Fix.** A child from which the parent awaits a Hello gets 10 s, as long as one that keeps its session and applies no command. If a new connection of that child closes, the 1.5 s apply again.

**Cost.** The alarm for a domain that dies between the two sessions can come 10 s after the first has ended, instead of 1.5 s. Its flows show `unknown` as early as before.

**Test.** `RepeatedSurveyTest`, with messages that take 1.2 s. The run on real processes was not repeated: it depended on that machine's load.
