# Speed of the other interfaces

Each interface was timed on one 8-core virtual machine that also ran the whole cluster (8 domains, `lab up --no-flows`), with 1,500
flows on 120 switches and with 120,000 on 1,200. On such a machine the lab turns the optimizing compiler off. HTTP calls came from
one Python client. Commands were timed once or three times, so differences under a fifth are noise.

| Interface | 1,500 flows | 120,000 flows | 120,000, after the changes |
| --- | ---: | ---: | ---: |
| One put, acknowledged, p50 / p99 | 6.4 / 14 ms | 6.5 / 12 ms | |
| One put, installed | 28 / 49 ms | 28 / 53 ms | |
| One get | 11 / 17 ms | 11 / 14 ms | |
| A batch of 5,000 puts, acknowledged | 265 ms | 187 ms | |
| All pages of `GET /v1/flows` (57 MiB) | 39 ms | 1.3 s | |
| The event stream from sequence 0 | 15 ms | 0.2 s | |
| `bulkhead status` | 1.3 s | 1.24 s | 0.94 s |
| `flow list` | 1.4 s | 6.9 s | 5.9 s |
| `flow import --dry-run` | 2.4 s | 9.7 s | 6.2 s |
| `flow import --wait`, until no flow is pending | 3.7 s | 20.8 s | 17.4 s |
| `backup` of the parent (a 102 MiB directory, 32 MiB compressed) | | 4.0 s | |
| From restarting all parent replicas to an acknowledged command | 2.1 s | 3.2 s | |

The worst were the import and the command line's start. A wall-clock profile of each gave:

| Finding | Change | Gain |
| --- | --- | --- |
| Picocli inspects all subcommands, 0.45 s of 1.15 s | Only the named one is registered | 0.3 s on every command |
| The import waited for 24 validations in turn | They are sent in parallel; the changes stay in order | 3 s |
| `String.format` of latencies, 0.34 s of `flow list` | `BigDecimal` | within the noise |

Tried and not kept: a class data archive for the command line saves 0.15 s, too little for a cache file. With the
optimizing compiler off too it saves 0.4 s, but `flow list` then takes 8.5 s.
