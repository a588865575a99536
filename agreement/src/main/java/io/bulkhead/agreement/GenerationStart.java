package io.bulkhead.agreement;

import com.google.protobuf.ByteString;

/**
 * The values with which every replica starts a generation.
 *
 * @param generation is higher for every later generation of the group
 * @param timeNs the group's monotonic time, from an arbitrary origin
 * @param seed 32 bytes that only the replicas know
 */
public record GenerationStart(long generation, long timeNs, long wallTimeMs, ByteString seed) {}
