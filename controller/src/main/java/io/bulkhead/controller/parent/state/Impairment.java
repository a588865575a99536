package io.bulkhead.controller.parent.state;

import io.bulkhead.protocol.FlowHealth;

/**
 * Evidence against a route that does not justify shutting it.
 *
 * @param health what its flows show until they have left it
 * @param fromIndex the index in {@link Route#domains} of the first domain that may be at fault
 * @param toIndex the same for the last
 */
public record Impairment(FlowHealth health, int fromIndex, int toIndex) {}
