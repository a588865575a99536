# Two receivers on one port got every frame twice

**Found by** a model-made test of station LANs on Open vSwitch.

**Cause.** A put compared a receiver's port only with the source's.

**Fix.** A put is rejected if two receivers share a port, or with `group_ip` a port and a VLAN. Of such receivers in a store, one stays, so the port still gets every frame. The others are [refused](../stored-requests.md).

**Test.** `StoredRequestTest`: `putRejectsReceiversThatWouldGetEachFrameTwice`, `secondReceiverOnAPortIsRefusedAndTheFirstStays`.
