# Interior faults were found late or never

**Found by** model-made fault tests, on Open vSwitch.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Random loss of 1% at 20 packets a second was never found. | 20 s with fewer than three losses discarded all evidence. | A series ends only after enough packets to show 0.2%, or five minutes. |
| Beside a flapping link, total loss stayed `ok` for 61 s. | Each flap postponed every round by 10 s. | Postponement has a budget of 10 s, which each round raises by 250 ms. |
| Total loss on a switch's only link took 45 s. | Lost tokens counted only if both switches passed others. | There, four count if the port counters lack them too. |
| An interior cable in a boundary port raised no miscabling alarm. | That port dropped the token, as did an access port. | Both send it to the leader, through a meter. |
| A port with `no-forward` or `no-receive` showed `ok`. | Only `OFPPC_PORT_DOWN` was read. | Each of the three takes a port down. |
| A working flow showed `down`, `access_port_down`. | The finding outlived the switch's connection and the domain's session. | It becomes `unknown` then. |

**Cost.** One entry for each boundary port, and one entry and one meter on each switch with an endpoint. A port that is blocked in one direction counts as down in both.

**[Fixed later](../evidence-inside-a-domain.md).** A switch that drops a local flow's packets although its tables are correct: no counter follows that flow's meter.
One simple attempt counted as received on a link no more than its switch had sent on all ports. It found this loss, but 12 other tests failed, with healthy flows moved or degraded. A sound rule must subtract the probes that end at the switch,
which a neighbour can send faster than a switch reports them, and the traffic of the switch's own hosts would still hide the loss. A counter for each flow at its last switch was not tried.

Nothing checks that BFD is on, and OpenFlow 1.3 has no message that shows it: a working port has `OFPPS_LIVE` either way.
An experiment on Open vSwitch confirmed that: the port descriptions were equal. Only the port counters differed, by 22 frames in 5 s on an idle link, against none.
No check was built on that. Any traffic hides the difference, and a switch need not count its liveness frames, so a correct one would raise the alarm. Tokens cross a working link
with or without BFD. They show its absence only after a silent cut, as `interior_link_lossy`.

**Tests.** `LinkDetectorTest.provesRandomLossOfFewPackets`, `BlockedPortTest`, and in `InteriorVerificationTest`: `flappingLinkDoesNotDelayTheDetectionOfAnother`,
`totalLossOnTheOnlyLinkOfASwitchIsFound`, `interiorCableInABoundaryOrAccessPortIsMiscabled`, `accessPortThatCannotBeReportedIsUnknown`.
