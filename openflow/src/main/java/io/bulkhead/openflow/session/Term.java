package io.bulkhead.openflow.session;

import io.bulkhead.openflow.DataPlane;

/**
 * What the switches of one leadership term share.
 *
 * @param onSegmentsInstalled runs once {@link Takeover#canStartLegs} becomes true
 */
record Term(long number, DataPlane.Listener listener, Takeover takeover, Runnable onSegmentsInstalled) {}
