package io.bulkhead.controller.leadership;

/**
 * What one replica reaches.
 *
 * @param downstreamCount the number of its switches or children
 */
record Reachability(int downstreamCount, boolean hasParent) {
    /**
     * Orders the replicas totally, so that handovers to a higher score cannot form a cycle. The parent is worth half of
     * the switches or children, without which a leader can repair nothing at all.
     */
    int getScore() {
        return (2 * downstreamCount + 1) * (hasParent ? 2 : 1);
    }
}
