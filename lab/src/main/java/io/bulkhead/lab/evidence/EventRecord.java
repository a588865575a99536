package io.bulkhead.lab.evidence;

import io.bulkhead.lab.workload.Event;

/** A scenario event, and the time at which it took effect. */
public record EventRecord(long timeUs, Event event) {}
