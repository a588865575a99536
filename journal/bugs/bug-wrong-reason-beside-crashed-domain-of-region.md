# A flow that needed a crashed domain of a region was refused for its latency

**Found by** a model-made tester, on real processes with three tiers: 9 of 9 flows that were put within 1.5 s of the crash.

**How it showed.** They were refused as `no_path`, `latency_bound` or `no_diverse_path` instead of `domain_unavailable`, and kept that reason. All were installed when the domain returned.

**Cause.** A region advertises a lost domain's costs during its election, and rejects the legs. The search that asks whether paths may exist through an absent domain kept those corrections, although the region had made them without that domain.

**Fix.** A refusal with a correction from a region that omits a domain names that region. One that lacked capacity keeps its reason, which preemptions need.

**Cost.** Such a flow shows `domain_unavailable` also if the domain's return will not help.

**Test.** `RegionRefusalReasonTest`. Three of its four delays failed without the fix.
