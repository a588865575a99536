package io.bulkhead.openflow.session;

import io.bulkhead.openflow.DataPlane;
import java.util.function.LongSupplier;

/**
 * What the switches of one leadership term share.
 *
 * @param onSegmentsInstalled runs once {@link Takeover#canStartLegs} becomes true
 */
record Term(LongSupplier generation, DataPlane.Listener listener, Takeover takeover, Runnable onSegmentsInstalled) {}
