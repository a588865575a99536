# A recovering region lost the routes that start at an unread endpoint

- **Found by** seed 910035 of the simulator (`FULL`, four tiers) at e6f439c7. A scripted test then showed it with three tiers.
- **Symptom:** a region and one of its domains lose their disks while a flow's ingress switch is disconnected. The top group fails the flow's working route, and its packets are lost.
  It needs an unread switch without a boundary port, and no hop of the region that is retained behind it. In the seed, the outer region's only child was absent, and had no boundary link.
- **Cause:** a region traces a route's prefix from the paths at its source endpoint. Its Hello lists `NO_PORT` as unread to say that prefixes may be missing.
  `ChildSurveys.describeUnread` did that only if a boundary port was unread or had a retained hop. With only an endpoint unread, the parent took the missing prefix for a failure.
- **Fix:** an unread endpoint makes `NO_PORT` unread too. With this change alone, seed 910035 passes at e6f439c7, with the same faults and the same schedule up to that Hello.
- **Cost:** while a recovering region has an unread endpoint, the parent fails no route for a missing prefix, as with an unread port. No message format changes.
- **Test:** `UnreadPrefixTest`. Without the fix, the flow stops forwarding after 3.0 s with three tiers, and after 2.1 s with four.
