# Tests that failed now and then

Two runs of CI failed on code that had passed the same script before. A model-made review traced both, and ranked eight further suspects.

| Failure | Cause | Change |
| --- | --- | --- |
| `EventStreamTest` timed out | Vert.x can close a connection ahead of the event that makes the close forcible, and then waits 90 s for a subscriber that does not read. With the race forced, 5 of 6 runs hung. | A gateway closes its sockets below TLS: 0 of 11 hung (the review's runs). |
| Four tests on Open vSwitch | Other tests starved the daemons, and BFD expired. | Every class that starts Open vSwitch runs alone, after its module's other tests. |

| Suspect | Decision |
| --- | --- |
| A hang can last for ever | Each test and fixture has a timeout with a thread dump, and each JVM has one. |
| Waits of 10 s in the transport's tests | 60 s. Those for a disconnect or a reload keep 10 s, which an independent review showed to be an assertion. |
| Browser tests read a dialog before it exists | `findElement` waits for the element. |
| Socket reads in `ReadOverloadTest` ignore the interrupt | The sockets have a timeout. |
| A higher BFD multiplier for the tests that do not test BFD | Not taken: they now run alone. |
| `LabIT` waits for a settled state before its last listing | Not taken: a flow that is pending at the end is a fault of the system. |
| Longer waits in the Raft tests; `SoftwareNetworkIT` waits for packets instead of 400 ms | Not taken: neither failed under load or pauses, and both are fault tests' timing. |

## On a saturated machine

At a load average of 270 on 32 cores, two tests of `LabIT` failed with `request_sent_late`: the lab's own client was 2 to 3 s late. One of them also ended with 2 pending flows and 2 false refusals,
since its cut took 15 s to be reported. Both passed unchanged in the next whole run, on a quieter machine. They need the cores that `.ci/run` assumes.

## The tests on Open vSwitch did not run alone

One run of `.ci/run` on an idle machine failed two of them at about the same second: `OvsDifferentialIT` saw a port go down, and `OvsHostsIT` lost at least 40 datagrams in a row while its 19 controllers restarted.
Their one JVM ran `OvsDifferentialIT`, `OvsAuthorityIT` and `OvsHostsIT` side by side, since the first two were marked `@Execution(CONCURRENT)`. The likely cause is a stall of the daemons for three BFD intervals, which no log confirms.
Both annotations are gone. No limit, timing or workload of a test has changed.
