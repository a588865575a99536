# Each flapping domain delays a reroute by a deadline

The pinned test now passes, since each further liar costs only [a quarter of a deadline](../../docs/security.md#limits).

Partly fixed.

- **Found by** a model-made review of the reroute bound.
- **Symptom:** with two `port_flap` liars on the two best detours, a reroute took more than 2 s.
- **Cause:** each untried domain had a whole deadline, whatever the flow had lost before.
- **Fix:** once a domain has cost the flow half a deadline, a route through untried domains has 500 ms beyond its latency and the congestion for its probe.
  Its domains then become last resorts for that flow only, and have the whole time if the flow needs them.
- **Cost:** after one failed attempt, an honest route whose probe takes over 500 ms can lose the flow to a longer one. The shortened attempt is no evidence against any domain.
- **Test:** `RerouteBoundTest.flowIsReroutedBesideSeveralFlappingDomains`.

**Still open.** Attempts are sequential, so each further liar adds 500 ms, or a deadline if it is a region or delays its answers instead. Only attempts in parallel would bound the sum.
`flowIsReroutedBesideFourFlappingDomains` is expected to fail. The lab's 13 s with one liar were not traced or measured again.
