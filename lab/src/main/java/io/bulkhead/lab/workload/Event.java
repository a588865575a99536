package io.bulkhead.lab.workload;

/** An action of a scenario and its scheduled time. */
public record Event(long atMs, Action action) {}
