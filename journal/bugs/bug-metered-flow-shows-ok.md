# A flow showed `ok` while its meter dropped its packets

**Found by** a model-made review of the promises.

**Symptom.** A host that sent more than 87.9% of `bandwidth_kbps` lost the rest, and its flow stayed `ok`.

**Cause.** The meter leaves room for labels, [which a full link needs](bug-meter-limits.md). Nothing read its counters, and a route's counters start after it.

**Fix.** The leader reads the meters of each switch with a flow every 2 s. A flow whose meter has dropped packets is `degraded`, `meter_exceeded` for 60 s, also if its host exceeds
`bandwidth_kbps`. Any other cause takes precedence. On Open vSwitch, a flow at 98% lost 172 of 1,838 packets and showed that after 3.2 s; one at 87% lost none and stayed `ok`.

Some host may exceed its meter at all times. So these findings change at most every 4 s, which leaves the parent's limit to others, and the parent looks such flows up by key instead of scanning their domain's.

**Cost.** One request for each such switch every 2 s, and 48 bytes for each flow; the CPU time is not measured at full size. `health_cause` has another value. A TCP sender that fills its
flow shows `degraded`. A new leader needs two readings, and forgets the earlier drops of a meter that is older than 60 s.

**Tests.** `MeterHealthTest`; `HealthApiTest.exceededMeterHidesNoRefusal`.
