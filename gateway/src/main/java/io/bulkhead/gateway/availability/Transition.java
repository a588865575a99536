package io.bulkhead.gateway.availability;

/**
 * A flow has {@code state} from {@code timeMs} on.
 *
 * @param cause the number of its {@code FlowHealth.Cause} if it is down, and otherwise 0
 * @param isPathFailure it has just lost its active path to a failure
 */
record Transition(long timeMs, ServiceState state, int cause, boolean isPathFailure) {}
