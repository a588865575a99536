# Alarms about flows, and their export

## The problem

A model-made review as a utility found a flow of priority 7 down with no alarm that named it, and no way to feed an operations centre.
The parent's controller thread limits the reroute, so nothing could be added there for each flow, and a cut of 40,000 flows must not raise 40,000 alarms.

## Who derives the conditions

| Option | Verdict |
| --- | --- |
| The parent indexes down flows | Not built. It is work for each flow in a storm, and the parent lacks the rule that derives health from state and paths, which the gateway has. |
| Each gateway keeps its own alarms | Not built. IDs and acknowledgements would differ between gateways, and a crash would lose them. |
| **Gateways report at most 16 conditions, and the parent raises the alarms** | Chosen. One request a second from each gateway, which availability needs anyway. |

Two gateways report the same conditions at different times, which gave three rules.

- The report with the highest feed sequence wins, and a gateway with a partial copy reports none. Otherwise a lagging gateway clears what the other has raised.
- The hold-off of 2 s applies to raising only. My first sketch left flows out of the report until then, so a restarted gateway would have cleared every alarm for 2 s.
- The other alarms spread when a new key appears among at most 64, of which the last sums all further elements. With thousands of flows that sum changes at every repair.
  So a condition carries the sequence at which its latest flow joined. It rises with a new flow, and never with a repair.
  A restarted gateway knows only each flow's latest sequence, and can therefore replace an acknowledged alarm once without need.

`FlowAlarmTest` takes 30,000 flows down over 6 s and the standbys from 10,000 more, with two gateways: three alarms.
A real lab of 3,000 flows, with a cut of 1,049 and a drain, had 35 alarms raised in 2.5 minutes, those of links included.

## The queue of an export

| Option | Verdict |
| --- | --- |
| A queue on the gateway's disk | Not built. It misses what happens while the gateway is down, and so needs the parent's log anyway. |
| A position in the parent, and a lease for one sender | Not built. It sends few duplicates, but nobody could report that the parent is down, and a gateway that cannot reach the destination would keep the lease. |
| **The parent's logs, and a position on each gateway** | Chosen. Two gateways send everything twice, under equal IDs. |

Alarms have their own log of events and their own position, or the 120,000 audit entries of an import would delay them.

A sequence alone is no position: a parent with old disks issues it again. The position has the hash of its record. If that differs, the export reads the log from its start and
skips what is over a minute older than its last event.

Syslog has no acknowledgement, and a write to TCP succeeds long before anyone has read it. Each batch therefore has its own connection, and counts once the server has closed after us.
A server that closes by itself looks the same, unless the connection is first seen to stay open, which costs 200 ms a batch.

## What failed

- Against rsyslog 8.2302 with client certificates, every other connection failed with `session id context uninitialized`: Java resumed the TLS session. The test's own server had
  accepted that. Each connection now has a new context.
- An event with 100 flows had 7,244 bytes, and rsyslog truncates at 8 KB by default. Events now name 10.
- With that rsyslog, two SIGKILLs of the gateway and a stop of rsyslog, all 3,003 audit entries and 63 alarm events arrived, none twice.

## Cost

One run each, on four shared cores of a loaded machine, with a stand-in parent in the same JVM. A gateway that started with 120,000 flows and an empty position had posted all
audit entries to a webhook on loopback after 7.5 s. [Availability](availability.md#cost) has the cost of a storm.

The Grafana dashboard's queries are parsed by `promtool`. No Grafana was available to load it.
