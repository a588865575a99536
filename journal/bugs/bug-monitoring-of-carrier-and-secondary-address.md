# A carrier's Prometheus reported the parent down, and `/metrics` refused its own machine

**Found by** a model-made review, with `promtool` and on real processes.

**Symptom.** `BulkheadParentDown` fired for ever in a Prometheus that scrapes only a carrier's domain. A scrape of a secondary address from the same machine got 403.

**Cause.** The alert took the absence of the parent's series for its loss. Linux connects to a secondary address from the primary one, and the check required both to be equal.

**Fix.** The alert also needs a scraped gateway, or four failed scrapes, which a carrier's three replicas cannot cause. A client is local if an interface of the machine has its address.

**Test.** `monitoring/alerts_test.yml`, and `MonitoringServerTest.everyAddressOfTheMachineIsLocal`, which needs an address besides loopback to fail.
