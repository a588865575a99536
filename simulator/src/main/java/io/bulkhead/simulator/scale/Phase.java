package io.bulkhead.simulator.scale;

import java.util.Map;

/**
 * The cost of one phase of a {@link ScaleRun}.
 *
 * @param durationNs in virtual time
 */
public record Phase(String name, long durationNs, Map<Tier, Long> cpuTimesNs) {
    public long getCpuTimeNs(Tier tier) {
        return cpuTimesNs.getOrDefault(tier, 0L);
    }
}
