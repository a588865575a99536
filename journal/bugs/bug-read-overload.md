# Readers could crash a gateway, or stall the parent

**Found by** a model-made tester, on real processes, with a viewer's token and within the admission limits.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 35 slow event streams from 0 exhausted a gateway's heap, and the clients' failover then killed the next. An unread stream was not ended after 30 s. | `writeQueueFull` stayed false, so each stream queued its whole backlog. | A stream counts the bytes of its unfinished writes, and stops at 256 KiB. |
| 1,000 unread pages of 10,000 flows exhausted the heap. | Only request bodies were bounded. | Unread responses have a budget, beyond which reads and batches get 429. The response to a change that was sent is never refused. |
| 256 reads of a drain's status stalled the parent for a minute, and ended every session. | Each scans all flows on the controller's thread, and nothing limited them. | A gateway sends one such scan at a time, and then idles as long as it took. Equal reads that wait share the next scan. Reads of histories and of the audit log are limited to 16 at a time. |

A read never shares a scan that was sent before it arrived, since that could miss an acknowledged change.

Sharing the scan alone was not enough with the whole lab on three cores: sorting and encoding 55,000 blocked flows for each of
256 reads starved the other processes, and a session still ended. Those reads now share the encoding too.

**Cost.** Many different drains that are read at once are answered in turn, and get 503 after 5 s in the queue. Clients that
do not read can make others' large reads get 429 until the idle timeout of 90 s. A single scan still blocks the controller,
for about 150 ms with 55,000 flows.

**Tests.** `ReadOverloadTest`.
