# An operator's check

A model that had not seen the source followed the README and `docs/` as a utility's operator would. No person took part.
The machine was overloaded (32 cores, a load average of 65 to 270), and each cluster had 4 cores, so no time here is a
measurement.

## What was tried

| Where | Steps that worked |
| --- | --- |
| `demo --keep-running`, command line | Import of a semicolon sheet with a title, a byte order mark and 6 bad rows (dry run, `--skip-invalid`); export, and a rerun from it; refusal reasons; history; trace; a bidirectional flow; a diversity group; what-if; drains of a boundary link, an interior link and a domain; reoptimization; quarantine and release; alarm acknowledgement; a viewer token and its revocation; the audit log |
| The console, in headless Chromium | Every form, a validation error, and the map during a quarantine and a cut |
| The release archive, Open vSwitch 3.1 | The commands of `docs/deployment.md`, extracted from the archive's copy and run unchanged, twice. Both packets arrived. |
| Debian's Prometheus | All 14 processes were scraped. `BulkheadProcessDown` fired for a stopped replica. |

Not tried: systemd units, several machines, a carrier's own deployment, certificate rotation, `network apply` and restore.
The packages were already installed.

## What was wrong

| Finding | Change |
| --- | --- |
| The first demo failed with 37 violations. A new leader took 8 s to start, `recover` ended 6.7 s late, and the run was judged 0.6 s later. The status saved at the end had all flows installed. | A run is extended by the delay of its last event. The second demo passed, but its last event was only 0.2 s late, so only a unit test covers the change. |
| The demo did not print the console's address, although the README said so. | `demo` and `lab up` print it. |
| A boundary link that was down for 100 s raised no link alert in Prometheus. | `bulkhead_boundary_down_links` and `BulkheadBoundaryLinkDown`, which was seen to fire. |
| With all parent replicas down, no rule was critical, since each needed a replica's metrics. | `BulkheadParentDown`, which was seen to fire. |
| There was no scrape configuration: 14 addresses had to be collected, and gateways need HTTPS and the CA. | `docs/deployment.md` has one, which was run unchanged. |
| The console showed a flow that had lost only its standby like one with no path. | It says whether the flow is forwarding. |
| A dry run did not say which stored flows a sheet would replace. | It counts new, replaced and unchanged flows, and names the replaced ones. |
| `flow history` did not distinguish parallel links between the same domains. | It names the boundary links. |
| Interior alarms had subjects such as `grid-02/grid-02`. | They are `grid-02/interior`. |
| No page said what to do about a quarantine, or that `--wait` takes a duration. | `docs/operations.md` and `docs/cli.md` do. |

## Left as it is

- An import reports only the first error of each row, and a rerun counts and audits unchanged flows as imported.
- Every domain had a short `domain_unreachable` alarm at the first start, and after the slow parent failover.
- `audit` shows a put's specification in no column of its table, and `backup` prints nothing when it succeeds.
