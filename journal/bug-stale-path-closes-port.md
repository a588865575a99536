# One disconnected switch closed a boundary link to every flow

**Found by** two model-made testers, on real processes with Open vSwitch: as a control run that never installed its flow, and as an outage after two
neighbouring switches failed together.

**Symptom.** An ingress switch was disconnected, and one of its paths failed. The boundary link that the path left by became `unconfirmed`, and other
flows were refused as `no_path` until the switch returned.

**Cause.** The switch may go on sending on such a stale path, whose capacity the parent has freed. The domain did not know the link's capacity, so it
closed the port.

**Fix.** The Welcome gives each port's capacity. The domain adds up all reservations that leave by a port, stale ones included, and closes it only when
they exceed the capacity. The closed port had two further effects, which are kept by other means: a plan activates nothing on a port with stale paths, and a
route that gets a stale path's label again is failed.

**Limit.** An overbooked port stays closed until its stale paths end, also to a flow that would fit, since the parent would offer the same path again.
A flow that moves counts with its old and its new path, so a move can close a port that is over half full.

**Failed attempt.** Reopening the port once its load fitted placed the narrow flow, but each reopening woke the flows that did not fit. In the simulator,
30 of them caused 1,083 retries in 30 s of an otherwise idle network. The parent would have to know the stale load of the port.

**Cost.** New fields in the Welcome and in a retiring path's record.

**Tests.** `StalePathTest`, `StaleLabelTest`. `flowThatFitsIsPlacedAfterOneThatDidNot` shows the limit, and is expected to fail.
