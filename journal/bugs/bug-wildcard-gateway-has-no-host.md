# `site recover` failed if the gateways listened on 0.0.0.0

**Found by** a model-made tester, on real processes.

**Symptom.** The command reported that host 0.0.0.0 was in two sites, or called the installer with that host.

**Cause.** `SiteLayout` took a gateway's host from `listen`.

**Fix.** A gateway with a wildcard address has the host of its URL in the master copy's `client.json`.

**Limit.** `urls` must keep the order of the gateways' numbers, as `init` writes it.

**Test.** `SiteCommandTest.gatewaysThatBindAWildcardAddressAreRecovered`.
