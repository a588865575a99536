# A restore throttles a later stream

**Found by** a model-made tester, on real processes.

**How it showed.** After the backup, one put raised a stream from 64 to 4,000 kbit/s and replaced a receiver. After the restore the present receivers lost 80 to 90% of their frames.

**Cause.** `EntryMatch.canCoexist` exempted the receivers of one stream from the overlap rule, so the former receiver was installed again, and set the shared meter.

**Fix.** A stored receiver is refused while an orphan of its stream has a later request. Conversely, a later put discards the orphan receivers that it omits.

**Cost.** A put after a restore removes orphans that it does not name, as it would remove stored receivers.

**Test.** `RestoredStreamTest.formerReceiverDoesNotJoinALaterStream` and `putRemovesTheOrphanReceiversThatItOmits`. The tester's script now loses no frame.
