# The gateway: a mirror, a compacted feed and idempotency keys

## Problem

The parent's one thread has about 5 µs per flow during a reroute. Listings of 120,000 flows, waiting clients and slow
event subscribers must not use it, and yet a read must never be stale and a retry must never undo a later change.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Reads | ask the leader for each; serve a mirror, possibly stale; serve a mirror after asking the leader for its sequence | The last. It costs one commit round per read and no work per flow in the parent. |
| Subscribers | a queue each, dropped when full; a position in the mirror | A position. A slow client uses no memory and skips to each flow's latest event. |
| Retries | rely on "an equal put returns the stored revision"; idempotency keys stored in the parent | Keys; see below. |
| HTTP library | Vert.x, Jetty, plain Netty | Vert.x: it runs on the Netty that the transport already uses, and has write backpressure. The others were not measured. |
| Routes | routes in code and a separate document; routes from the document | From the document, so the two cannot differ. |
| Flow history | write it with each change; queue it until the controller is idle | Queue. Writing with each change would add a store write per flow to the reroute. The cost is that a failed leader loses its queue. |
| Console | follow the events; poll | Poll. A reroute is 43,000 events or more, and the page shows 100 rows. |

## Wrong guesses

- **Equal puts are not enough for safe retries.** A client sends A to a paused gateway, retries A on another, and then
  sends B. The first gateway resumes and delivers A, which differs from the stored B and so replaces it: an acknowledged
  request is lost. Found by reasoning, before any run. The parent now stores each reply under the request's key.
- **"The mirror has reached the sequence" was not enough either.** While a gateway catches up, the feed may have
  compacted a flow's old record away and not yet sent the new one, so a read would give 404 for a flow that exists. The
  feed now says whether more is waiting, and reads wait for its end.
- **"Follow the highest term" alone** would ignore a parent that was restored from a backup. A lower term is now followed
  if it answers a request that needs a majority, which a deposed leader cannot.
- The sheet reader first rejected `256.0` and `2.56E+02`, which spreadsheets write. Of 96 generated variants of two
  sample files, none was misread.

## Measurements

On a 32-core AMD EPYC virtual machine that other builds were using (load average 20 to 240), so these are upper bounds.
No alternative was timed.

| What | Setup | Result |
| --- | --- | --- |
| load 120,000 flows in batches of 5,000, one at a time | client, gateway and a fake parent in one JVM | 3.6 s and 4.4 s |
| the same, as the second pass of `flow import` | 3 real parent replicas, no domain | 5.1 s; 12.6 s with JVM start, parsing and validation |
| list 120,000 flows with two paths each | one JVM | 1.3 to 2.1 s over 8 listings; client parsing dominates the profile |
| 43,000 events released at once, until the client has the last | one JVM | 97 to 316 ms over 33 bursts, median about 120 ms |
| conditional put, then get, while the leader is paused and then the next is killed | 8-domain lab | 575 of 575 acknowledged and read back; median 18 ms, worst 1.7 s |

The event path handles about 350,000 events per second, more than a reroute is meant to produce (43,000 in 200 ms), so
the burst figure is a throughput limit and not the delay of a paced stream, which was not measured. In its profile the
client's thread, which creates one JSON parser per event, has more samples than the gateway's event loop.
