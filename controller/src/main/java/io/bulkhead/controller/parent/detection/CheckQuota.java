package io.bulkhead.controller.parent.detection;

import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Decides which checks are active, and so bounds the reads and probes by the topology instead of the number of routes.
 * Routes through the same domains form a group, and each group may always have one active check. A liar's routes are in
 * groups of their own, so they cannot starve a route that avoids it.
 */
final class CheckQuota {
    /** The groups take turns for these. An active check costs about 50 counters and 10 probes a second. */
    private static final int SHARED_SLOT_COUNT = 256;

    private static final class Group {
        final ObjectLinkedOpenHashSet<RouteCheck> passiveChecks = new ObjectLinkedOpenHashSet<>(1);
        int activeCount;
    }

    private final Map<BitSet, Group> groupsByDomains = new HashMap<>();
    private final ObjectLinkedOpenHashSet<RouteCheck> activeChecks = new ObjectLinkedOpenHashSet<>();

    /** The groups with passive checks, in the order of their turns. Those without an active check are first. */
    private final ObjectLinkedOpenHashSet<Group> waitingGroups = new ObjectLinkedOpenHashSet<>();

    List<RouteCheck> copyActiveChecks() {
        return List.copyOf(activeChecks);
    }

    void addPassiveCheck(RouteCheck check) {
        Group group = getGroup(check);
        group.passiveChecks.add(check);
        requeueGroup(group);
    }

    /** Ignores the limit, for a check that the caller bounds itself. */
    void addActiveCheck(RouteCheck check) {
        Group group = getGroup(check);
        group.passiveChecks.remove(check);
        group.activeCount += activeChecks.add(check) ? 1 : 0;
        waitingGroups.remove(group);
        requeueGroup(group);
    }

    void removeCheck(RouteCheck check) {
        Group group = getGroup(check);
        group.passiveChecks.remove(check);
        group.activeCount -= activeChecks.remove(check) ? 1 : 0;
        requeueGroup(group);
        if (group.activeCount == 0 && group.passiveChecks.isEmpty()) {
            groupsByDomains.remove(check.domains);
        }
    }

    /** Passes each check that has become active to {@code consumer}. */
    void fillFreeSlots(Consumer<RouteCheck> consumer) {
        while (!waitingGroups.isEmpty()
                && (waitingGroups.first().activeCount == 0 || activeChecks.size() < SHARED_SLOT_COUNT)) {
            RouteCheck check = waitingGroups.first().passiveChecks.first();
            addActiveCheck(check);
            consumer.accept(check);
        }
    }

    private Group getGroup(RouteCheck check) {
        return groupsByDomains.computeIfAbsent(check.domains, domains -> new Group());
    }

    private void requeueGroup(Group group) {
        if (group.passiveChecks.isEmpty()) {
            waitingGroups.remove(group);
        } else if (group.activeCount == 0) {
            waitingGroups.addAndMoveToFirst(group);
        } else {
            waitingGroups.add(group);
        }
    }
}
