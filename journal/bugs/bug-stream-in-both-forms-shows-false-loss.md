# A stream in both forms gave other flows a false `packet_loss`

**Found by** a model-made tester, on real processes.

**How it showed.** The backup had a stream with `destinations`, and a later request gave it one `destination`. The parent was restored, with old disks in the source's region and empty ones in its domain.
Both forms then forwarded, one as an orphan. Another flow on the orphan's route showed `frames_dropped` and then `packet_loss`, with the alarm `interior_path_lossy`, and lost none of 1,975 frames.

**Cause.** The two forms share one ingress entry, and a copy that leaves the domain at its ingress switch bypasses the exit counter. `LegCounters` omitted such a sender only if the flow itself was a receiver or duplicated.
So the single-destination form's packets counted as sent, and never as arrived.

`PortReservations` had the same mistake: it added both forms' bandwidth at the source's access port. In the simulator, a stream of 6 Mbit/s on a port of 10 Mbit/s gave a bystander `port_too_slow`.

**Fix.** Each round of `LegCounters` takes the streams that have receivers from the entries that it has read. `PortReservations` counts each shared match once.

**Cost.** One more pass over a round's counts. While an access or boundary port may limit flows, the sum of reservations has a set entry for each flow.

**Test.** `RestoredStreamTest.streamInBothFormsGivesABystanderNoFault`, which failed for each of the two causes.
