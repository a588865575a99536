package io.bulkhead.openflow.session;

import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.RuleId.HopId;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * What the switches of one leadership term share.
 *
 * @param onSegmentsInstalled runs once {@link Takeover#canStartLegs} becomes true
 * @param onProbe receives the last hop of each probe that arrives
 * @param onDormantFlood receives the number of a switch at which the dormant hops of a port need their own meters
 */
record Term(
        LongSupplier generation,
        DataPlane.Listener listener,
        Takeover takeover,
        Runnable onSegmentsInstalled,
        Consumer<HopId> onProbe,
        IntConsumer onDormantFlood) {}
