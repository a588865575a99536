# Switch timeouts measure progress

A switch that [delays changes](bugs/bug-hung-switch-delays-reroute.md) is silent after 1 to 1.5 s. That was wrong twice.

## A slow switch counted as silent

A barrier followed each 250 changes, which take 1.7 s at 150 changes a second.

| Option | Result |
| --- | --- |
| A longer timeout | The reroute around a hung switch is late again. |
| A barrier after each 250 ms of the measured rate, from 32 changes, as a model-made review proposed | Not built. It needs a rate for each switch, which is wrong just when the switch slows down. |
| A barrier after each 32 changes | Chosen. It adds 3% to a large batch, instead of 0.4%, and has no state. |

## Two switches that hang together delayed a reroute by 3 to 4 s

The short timeout held only if every other switch had answered. An earlier attempt applied it whenever most had, and took 2.1 to 2.5 s, because the reroute tried the two in turn.

Now all switches get echoes from the first tick at which one delays a change, so their timeouts overlap. A late switch without changes is silent together with the first.
More than 8 late switches, or half of them, suggest one overloaded host, and keep the timeout of 3 s. The cost is one echo for each idle switch in each tick of a reroute.

## Reads around a meter's modification

A switch may reorder the reading, the modification and the second reading, so barriers now separate them: five messages instead of three, on Open vSwitch for each modified meter.
A barrier's reply also shows that an earlier read will never be answered. That bounds the open reads, and replaces the limit of 16,384, above which a batch was not read at all.

**Tests.** `SynchronizationTest.switchThatApplies150ChangesASecondStaysAvailable`, `RerouteBoundTest.flowIsReroutedAroundTwoSwitchesThatHang`, `MeterHealthTest.batchAboveTheLimitOfReadsHidesNoMeterDrops`.
