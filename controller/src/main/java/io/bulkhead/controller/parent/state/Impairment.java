package io.bulkhead.controller.parent.state;

import io.bulkhead.protocol.FlowHealth;

/**
 * Evidence against a route or a path that does not justify shutting it.
 *
 * @param health what its flows show until they have left it
 * @param fromIndex the index in {@link Route#domains} of the first domain that may be at fault
 * @param toIndex the same for the last. If they are equal, that domain has found the fault, and avoids it by itself.
 */
public record Impairment(FlowHealth health, int fromIndex, int toIndex) {}
