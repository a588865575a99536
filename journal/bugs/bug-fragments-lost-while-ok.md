# Fragmented datagrams were lost while their flow showed `ok`

**Found by** a model-made fault test, on Open vSwitch.

**Symptom.** No datagram of 3,000 bytes arrived, and its flow stayed `ok`.

**Cause.** An ingress entry matches a port, which only a datagram's first fragment has. Open vSwitch matches all fragments as having the ports 0.

**No complete fix.** OpenFlow 1.3 cannot reassemble, or tell to which flow a later fragment belongs. An entry for all fragments between two hosts would admit traffic to
ports that nobody requested, under another flow's reservation. Open vSwitch's `ct` action could reassemble, but is a vendor extension.
Two flows between the same hosts have later fragments that are equal in every match field, so one entry would also send them into a domain that one flow excludes.

**Failed attempt.** OpenFlow's optional reassembly: Open vSwitch 3.1 refuses `set-frags reassemble`. In the normal mode, a first fragment for port 4713 matched the entry for port 0.

**Fix.** The flow shows its true health. One entry sends up to 100 fragments a second to the leader, which reads the ports of first fragments, and reports their flows as
`degraded`, `fragments_dropped` for 60 s. The software switch now matches a first fragment as Open vSwitch does.

**Cost.** One entry and one meter on each switch with an endpoint. A flood of fragments at one port can hide those of another.

**Test.** `InteriorVerificationTest.flowWithFragmentedDatagramsIsDegradedWithoutAMove`.
