package io.bulkhead.lab.evidence;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive packets of one flow with the same path and outcome.
 *
 * @param pathId null if no ingress rule forwarded them
 * @param links the links that the packets entered
 */
public record PacketRecord(
        String flowId,
        @Nullable String pathId,
        long count,
        long firstSentUs,
        long lastSentUs,
        List<String> links,
        Outcome outcome) {
    public enum Outcome {
        DELIVERED,
        LINK_DOWN,
        NO_RULE,
        QUEUE_FULL,
        METERED,
        TTL_EXPIRED,
        DROPPED,
        MISDELIVERED
    }
}
