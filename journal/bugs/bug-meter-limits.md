# What a meter cannot do (partly open)

The tests below have since passed or been [replaced](../replaced-tests.md): [headroom](../headroom.md) gave each flow its whole bandwidth, and only [slow routes](bug-unpadded-frames.md) and [a hop's burst](bug-neighbour-burst-delays-others.md) stay open.

**Found by** model-made testers and [reviews](../loosened-checks.md), after [the meters were widened](bug-conforming-flows-lose-packets.md). The tests that open each
section are in `QueueAndMeterTest`, and are expected to fail. The arguments assume what the project fixes: plain OpenFlow 1.3 as Open vSwitch has it, labels, and
[admission](../../docs/formats.md) of any flow whose `bandwidth_kbps` fits.

## A flow's whole bandwidth

`flowPassesItsWholeBandwidth`. No fix is possible on a full link: a flow that requests the link's capacity must be admitted, and its frames with any label exceed that capacity.

**Failed attempt.** A meter after the push would pass 99.2% in 1,000-byte frames. On Open vSwitch 3.1, with two pushes in table 0 and the meter in table 1, the datapath's actions
were `meter, push_mpls, push_mpls`. The meter counted 42 bytes of a frame that left with 50.

**Not built.** Lending a link's spare capacity to its flows' meters. Each admission would then change other flows' meters, in other domains too.

## Rounding

`floodOfShortestFramesStaysWithinReservationWithItsLabels`. A meter's rate is a whole number of kbit/s. A flow of 16 kbit/s may send 14.04, so its meter needs 15, which passes 17 with labels.
A flow of 1 kbit/s exceeds its reservation at the least rate that exists. Reserving the difference would refuse flows that fit.

**Failed attempt.** Rounding down, with no rate for probes, passed that test, and failed all six cases of `slowFlowPassesItsDocumentedRateBesideProbes`. That is loss in plain use, in exchange
for an excess that needs a flood of minimal frames on a full link.

## A hop's burst

`burstOfANeighbourIsShort` and `hopPassesBacklogBeyondDelayOfItsClass` exclude each other, and the first also excludes `hopPassesBacklogOfItsClassAtOnce`. A route of 1,000 kbit/s that has waited
1.5 s in an honest neighbour's queue arrives as 1,400 kbit. A liar can send the same frames at the same times, so a hop passes both or neither, and the first test allows 474 kbit.
No burst below the link's own size holds every backlog either: if higher classes reserve all but the route's rate, their bursts displace up to 1 s of the link's capacity into its queue.

The hop would have to delay or demote the excess instead. OpenFlow has no shaper, and Open vSwitch rejects a meter's remark band with `OFPMMFC_BAD_BAND`.

| Failed attempt | Result |
| --- | --- |
| A backlog of 0.2 s, as in 0.3.0 | Conforming flows lost packets in two of the three classes. The burst was still above the first test's limits. |
| A backlog of 5.5 s | The second test passed, and a neighbour's burst exceeded its documented limits at all three rates. |
