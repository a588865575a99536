package io.bulkhead.allocation;

import io.bulkhead.routing.Latency;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The least latency from the near end of each directed link to one goal, by the advertised costs and given last legs. The
 * searches of one thread that have the same goal, such as a hub, share it. Most searches enter few domains, so it computes the
 * exits of each on demand.
 */
final class GoalTree {
    private final int[] remainingUs;
    private final BitSet computedDomains = new BitSet();

    private @Nullable Object viewId;
    private int goalDomain;
    private int[] lastLegsUs = {};

    GoalTree(int directedLinkCount) {
        remainingUs = new int[directedLinkCount];
    }

    /** {@code newLastLegsUs} has the latency to the goal from each port of {@code newGoalDomain}. */
    void setGoal(TopologyView view, int newGoalDomain, int[] newLastLegsUs) {
        if (!view.id.equals(viewId) || goalDomain != newGoalDomain || !Arrays.equals(lastLegsUs, newLastLegsUs)) {
            viewId = view.id;
            goalDomain = newGoalDomain;
            lastLegsUs = newLastLegsUs.clone();
            computedDomains.clear();
        }
    }

    /** Returns the latencies in the order of {@link TopologyView#portOffsets}. Only those of {@code domain} need be valid. */
    int[] getRemainingUs(TopologyView view, int domain) {
        if (!computedDomains.get(domain)) {
            computedDomains.set(domain);
            computeExits(view, view.portOffsets[domain], view.portOffsets[domain + 1]);
        }
        return remainingUs;
    }

    private void computeExits(TopologyView view, int fromOffset, int toOffset) {
        Arrays.fill(remainingUs, fromOffset, toOffset, Latency.UNREACHABLE);
        int[] exits = view.topology.exits[goalDomain];
        // Threads with the same goal begin at different ports, and so divide the distances that a new view lacks.
        int firstPort = Math.floorMod(System.identityHashCode(this), Math.max(1, exits.length));
        for (int count = 0; count < exits.length; count++) {
            int port = firstPort + count - (firstPort + count < exits.length ? 0 : exits.length);
            int lastLegUs = lastLegsUs[port];
            if (lastLegUs < Latency.UNREACHABLE) {
                int[] distancesUs = view.getDistancesUs(exits[port] ^ 1);
                for (int offset = fromOffset; offset < toOffset; offset++) {
                    remainingUs[offset] = Math.min(remainingUs[offset], distancesUs[offset] + lastLegUs);
                }
            }
        }
    }
}
