package io.bulkhead.deployment;

/**
 * The body of a controller's {@code /status}.
 *
 * @param ready whether the replica has caught up with its group
 * @param leader whether it runs its group's controller
 * @param term the term that it leads, or 0
 */
public record ControllerStatus(String name, String group, boolean ready, boolean leader, long term) {}
