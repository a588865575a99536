# One flow's oversized packets made Open vSwitch drop other flows' frames

**Found by** a model-made review, on Open vSwitch 3.1 with 0.5.0.

**How it showed.** A device sent packets of 1,504 bytes, each directly before a GOOSE frame, and 341 of 1,000 GOOSE frames arrived. With `host_mtu` 9000 and one access port at 1500, 377 did.
`switch check` named neither, and it accepted links of 1,600 bytes for a `host_mtu` of 9000.

**Cause.** Open vSwitch gives up a batch at the first frame that the output port cannot send, and it accepts 4 bytes more than an untagged output may have. The check started from a constant MTU.

**Fix.** The documented setup has an XDP filter on each access port and boundary port, which `switch filter` writes. `switch check` requires it, and compares every port's MTU with `host_mtu`.
A tc filter cannot do this, since the daemon's socket gets a frame first. A C source would need clang on each host, so the command encodes the 12 instructions itself.

**Cost.** One more step of the setup, which a reboot undoes. Generic XDP costs CPU time for each frame, which was not measured.

**The lab** still had neither the filters nor `host_mtu`, so the same check delivered only 136 and 381 of 1,000 GOOSE frames there, and passed because `switch check` named the faults. `lab up --switch ovs` now has the documented filters and MTUs.

**Tests.** `SwitchSetupIT.oversizedFrameDropsLaterFramesOnlyWithoutTheFilter` and `checkComparesLinksWithTheHostMtu`; for the lab, `OvsQueuesIT.oversizedFrameDropsNoOtherFrame`.
