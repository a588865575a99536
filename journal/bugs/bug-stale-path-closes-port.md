# One disconnected switch closed a boundary link to every flow

The limit was fixed later, and its pin passes.

**Found by** two model-made testers, on real processes with Open vSwitch: as a control run that never installed its flow, and as an outage after two
neighbouring switches failed together.

**Symptom.** An ingress switch was disconnected, and one of its paths failed. The boundary link that the path left by became `unconfirmed`, and other
flows were refused as `no_path` until the switch returned.

**Cause.** The switch may go on sending on such a stale path, whose capacity the parent has freed. The domain did not know the link's capacity, so it
closed the port.

**Fix.** The Welcome gives each port's capacity. The domain adds up all reservations that leave by a port, stale ones included, and closes it only when
they exceed the capacity. The closed port had two further effects, which are kept by other means: a plan activates nothing on a port with stale paths, and a
route that gets a stale path's label again is failed.

**Second fix.** An overbooked port stayed closed until its stale paths ended, also to a flow that fitted. A flow above half of the free capacity closed it too, because its hold and
its path counted together for an instant. The domain now answers a Reserve that does not fit beside the stale paths with a correction for that port, as it does for a full switch,
and reports when the bandwidth fits. It reviews its ports after each whole Commands, and opens one again once its load fits.

**Limit.** A flow that moves counts with its old and its new path, so its change is refused if the port lacks room for both. Other flows are no longer affected.

**Failed attempt.** Reopening the port once its load fitted placed the narrow flow, but each reopening woke the flows that did not fit. In the simulator,
30 of them caused 1,083 retries in 30 s of an otherwise idle network. The correction ends that.

**Cost.** New fields in the Welcome and in a retiring path's record.

**Tests.** `StalePathTest`, `StaleLabelTest`. `flowThatFillsOverHalfOfTheExitCanBeModified` shows the limit, and is expected to fail.
