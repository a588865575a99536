# A region's culprit set refused flows that had a path

**Found by** a model-made tester, on real processes.

**Symptom.** A region could not tell which of two domains dropped packets. Transit flows were refused as `search_limit`, although they had a detour through
the honest one. Others stayed refused for 88 s after the fault had ended and the operator had released the domains.

| Cause | Fix |
| --- | --- |
| The region avoided the set's first domain. If that had the entry port, its correction excluded every leg from that port. | For a member at a port, the correction ignores the avoidance. The top group then excludes only the pair of ports that it asked for. |
| A release did not remove the set, and its expiry was no change for the top group. | A release of a member or of the region removes it. Each removal causes an advertisement, and so retries. |
| The correction did not say why it was inconclusive. | It has `omits_faulty_domain`, which gives `domain_unavailable`. |

**Cost.** A new field in corrections. The top group may need one round for each pair of ports whose legs cross the whole set.

**Test.** `CulpritSetTest`. Both of the tester's cases passed in one rerun each.
