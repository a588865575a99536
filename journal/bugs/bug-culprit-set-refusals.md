# A region's culprit set refused flows that had a path

**Found by** a model-made tester, on real processes.

**Symptom.** A region could not tell which of two domains dropped packets. Transit flows were refused as `search_limit`, although they had a detour through
the honest one. Others stayed refused for 88 s after the fault had ended and the operator had released the domains.

| Cause | Fix |
| --- | --- |
| The region avoided the set's first domain. If that had the entry port, its correction excluded every leg from that port. | For a member at a port, the correction ignores the avoidance. The top group then excludes only the pair of ports that it asked for. |
| A release did not remove the set, and its expiry was no change for the top group. | A release of a member or of the region removes it. Each removal causes an advertisement, and so retries. |
| The correction did not say why it was inconclusive. | It has `omits_faulty_domain`, which gives `domain_unavailable`. |

**Second fix.** Another model-made tester found two cases that this missed. A member in the middle of the leg was still excluded for all ports, although other ports had a leg through it that
avoided another member. And a member at a port of both legs of a diverse flow was taken for one in the middle. The region now tries each member in turn, and its correction
counts the legs that avoid any one of them (`RegionNegotiation.dropOneDomain`). It no longer distinguishes members by their position.

**Cost.** A new field in corrections. A request that crosses a whole set takes up to one search, and one set of rows, for each member.

**Test.** `CulpritSetTest`. Both of the tester's cases passed in one rerun each.
After the second fix, the middle member's case passed in one run. In two runs of the diverse case every flow ended installed, but `lab run` reported 9 false refusals in the initial load,
before the lie began. The examined one was `domain_unavailable` for 2.8 s. The machine's load average was about 200, and a control run passed. That is not traced further.
