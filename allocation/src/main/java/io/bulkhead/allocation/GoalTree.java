package io.bulkhead.allocation;

import io.bulkhead.routing.Latency;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The least latency from the near end of each directed link to one goal, by the advertised costs and given last legs. The
 * searches of one thread that have the same goal, such as a hub, share it.
 */
final class GoalTree {
    final int[] remainingUs;
    private @Nullable Object viewId;
    private int goalDomain;
    private int[] lastLegsUs = {};

    GoalTree(int directedLinkCount) {
        remainingUs = new int[directedLinkCount];
    }

    /** {@code newLastLegsUs} has the latency to the goal from each port of {@code newGoalDomain}. */
    void setGoal(TopologyView view, int newGoalDomain, int[] newLastLegsUs) {
        if (view.id.equals(viewId) && goalDomain == newGoalDomain && Arrays.equals(lastLegsUs, newLastLegsUs)) {
            return;
        }
        viewId = view.id;
        goalDomain = newGoalDomain;
        lastLegsUs = newLastLegsUs.clone();
        Arrays.fill(remainingUs, Latency.UNREACHABLE);
        int[] exits = view.topology.exits[goalDomain];
        for (int port = 0; port < exits.length; port++) {
            if (lastLegsUs[port] < Latency.UNREACHABLE) {
                lowerLatencies(remainingUs, view.getDistancesUs(exits[port] ^ 1), lastLegsUs[port]);
            }
        }
    }

    /** A method of its own, which the compiler vectorizes. */
    private static void lowerLatencies(int[] latenciesUs, int[] otherUs, int offsetUs) {
        for (int index = 0; index < otherUs.length; index++) {
            int excessUs = otherUs[index] + offsetUs - latenciesUs[index];
            latenciesUs[index] += excessUs & (excessUs >> 31);
        }
    }
}
