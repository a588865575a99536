# A loss in a region shows for minutes after it has ended (open)

- **Found by** the simulator, seed 613000306 with four tiers at 0fdca3c7, where an idle standby still showed as failed after 10 minutes.
- **Symptom:** a flow of 50 packets a second shows `packet_loss` for over a minute after a steady loss in its last region has ended. After a loss in its first region, that takes 30 s.
- **Cause,** by reading and from the bounds of one run: a route recovers after 512 packets without a loss, and each packet by which the bounds are loose costs 512 more. A region cannot probe a route that starts outside it,
  so it settles packets only by a timeout. Its lower bound then lacks all the packets of that timeout.
- **A possible fix:** settle packets by the arrival of the parent's probes. The region does not know when those were sent.
- **Test:** `RegionStatusTest.endOfALossInTheLastRegionShowsWithinAMinute`, expected to fail.
