# A switch lost its setup at a reboot, and the lab never had a part of it

**Found by** a model-made review, on Open vSwitch.

**Symptom.** After a reboot a switch had no queues, filters or offload settings; the manual only said to repeat them. The lab showed `frames_dropped` for every flow of a port whose 30 GOOSE frames had all arrived.

**Cause.** Only the database is stored, and the manual mixed its commands with the kernel's, which failed when they were repeated. Without the ingress filter, Linux counts a frame that none of its protocols takes in `rx_dropped`, although the daemon has forwarded its copy.

**Fix.** The manual has the kernel's settings as a script that can be repeated, and a drop-in with which systemd runs it before each start of the daemon. The lab's access ports have the filter.

The same review found that [access ports had no queues](bug-access-port-has-no-queues.md), and that [priority tags were dropped](bug-priority-tag-drops-ip.md).

**Test.** `SwitchSetupIT.portScriptRestoresTheSetupBeforeTheDaemonStarts` runs the script on new interfaces and on configured ones. No test runs the drop-in, or reboots a machine. `OvsQueuesIT.gooseFrameCountsAsNoDropOfItsAccessPort`.
