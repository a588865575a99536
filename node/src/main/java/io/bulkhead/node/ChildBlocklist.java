package io.bulkhead.node;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The children whose message has made the controller throw. That costs a failover, so they must wait. Thread-safe. */
final class ChildBlocklist {
    private static final Logger LOG = LoggerFactory.getLogger(ChildBlocklist.class);
    private static final Duration BLOCK_DURATION = Duration.ofSeconds(30);

    private final Map<String, Long> endTimesNsByChild = new ConcurrentHashMap<>();

    void blockChild(String child) {
        LOG.error("Refusing {} for {} s: its message broke the controller", child, BLOCK_DURATION.toSeconds());
        endTimesNsByChild.put(child, System.nanoTime() + BLOCK_DURATION.toNanos());
    }

    Set<String> listBlockedChildren() {
        return Sets.filter(endTimesNsByChild.keySet(), this::isBlocked);
    }

    boolean isBlocked(String child) {
        Long endNs = endTimesNsByChild.get(child);
        return endNs != null && System.nanoTime() - endNs <= 0;
    }
}
