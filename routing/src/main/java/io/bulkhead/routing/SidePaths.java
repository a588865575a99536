package io.bulkhead.routing;

/** The directed links of each leg of a side, and their total latency. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record SidePaths(InteriorSide side, int[][] legLinks, int latencyUs) {}
