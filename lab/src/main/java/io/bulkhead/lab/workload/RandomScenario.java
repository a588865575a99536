package io.bulkhead.lab.workload;

import io.bulkhead.lab.workload.Action.Disk;
import io.bulkhead.lab.workload.Action.Failure;
import io.bulkhead.lab.workload.Action.ReplicaSelector;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.network.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;

/**
 * Generates a seeded scenario of any duration, with random faults and operator changes. Each fault is undone a few
 * seconds later, and the number of flows stays level, so any growth of memory or disk use is a leak.
 */
public final class RandomScenario {
    public static final String NAME = "soak";

    private static final int CHANGE_INTERVAL_MS = 100;
    private static final int MAX_DELETED_FLOW_COUNT = 20;

    /** Faults start in the first part of a round and are undone in the second. In the third, replicas catch up. */
    private static final int ONSET_MS = 3_000;

    private static final int UNDO_MS = 5_000;
    private static final int RECOVERY_MS = 12_000;
    private static final int ROUND_MS = ONSET_MS + UNDO_MS + RECOVERY_MS;

    private final Network network;
    private final List<FlowSpec> flows;
    private final Random random;
    private final List<Event> events = new ArrayList<>();

    private RandomScenario(Workload workload, long seed) {
        network = workload.network();
        flows = workload.flows();
        random = new Random(seed);
    }

    public static Scenario generate(Workload workload, long durationMs, long seed) {
        RandomScenario generator = new RandomScenario(workload, seed);
        for (long startMs = 1_000; startMs + ROUND_MS <= durationMs; startMs += ROUND_MS) {
            generator.addRound(startMs);
        }
        return new Scenario(NAME, durationMs, generator.generateChanges(durationMs), generator.events);
    }

    private void addRound(long startMs) {
        if (random.nextBoolean()) {
            addGroupFault(startMs, Network.PARENT_GROUP);
        }
        addGroupFault(startMs, choose(network.domains()).id());
        if (random.nextBoolean() && !network.links().isEmpty()) {
            Target target = chooseTarget();
            addFault(startMs, new Action.Cut(target, random.nextInt(4) == 0), new Action.Repair(target));
        }
    }

    private void addGroupFault(long startMs, String group) {
        Failure failure = choose(List.of(Failure.values()));
        ReplicaSelector replica = choose(
                List.of(ReplicaSelector.LEADER, ReplicaSelector.LEADER, ReplicaSelector.FOLLOWER, ReplicaSelector.ALL));
        // Durability is promised for the loss of one disk in a group, not of all three.
        Disk disk =
                failure == Failure.KILL && replica != ReplicaSelector.ALL ? choose(List.of(Disk.values())) : Disk.KEPT;
        addFault(startMs, new Action.Fail(group, failure, replica), new Action.Restore(group, failure, disk));
    }

    private void addFault(long startMs, Action fault, Action undo) {
        events.add(new Event(startMs + random.nextInt(ONSET_MS), fault));
        events.add(new Event(startMs + ONSET_MS + random.nextInt(UNDO_MS), undo));
    }

    private Target chooseTarget() {
        int kind = random.nextInt(3);
        if (kind == 0 && !network.srlgs().isEmpty()) {
            return new Target.Srlg(choose(List.copyOf(network.srlgs())));
        }
        return kind == 1
                ? new Target.Switch(choose(network.switches()).id())
                : new Target.Links(List.of(choose(network.links()).id()));
    }

    /** Changes only the first third of the flows. The others stay bystanders until a cut affects them. */
    private List<Change> generateChanges(long durationMs) {
        List<FlowSpec> candidates = flows.subList(0, flows.size() / 3);
        List<Change> changes = new ArrayList<>();
        Queue<FlowSpec> deleted = new ArrayDeque<>();
        Set<String> deletedIds = new HashSet<>();
        Set<String> modifiedIds = new HashSet<>();
        for (long atMs = CHANGE_INTERVAL_MS; atMs < durationMs && !candidates.isEmpty(); atMs += CHANGE_INTERVAL_MS) {
            FlowSpec original = choose(candidates);
            if (deleted.size() >= MAX_DELETED_FLOW_COUNT || deletedIds.contains(original.getId())) {
                FlowSpec restored = deleted.remove();
                deletedIds.remove(restored.getId());
                modifiedIds.remove(restored.getId());
                changes.add(Change.put(atMs, restored));
            } else if (random.nextInt(3) == 0) {
                deleted.add(original);
                deletedIds.add(original.getId());
                changes.add(Change.delete(atMs, original.getId()));
            } else if (modifiedIds.add(original.getId())) {
                changes.add(Change.put(atMs, modifyFlow(original, network, random)));
            } else {
                modifiedIds.remove(original.getId());
                changes.add(Change.put(atMs, original));
            }
        }
        return changes;
    }

    static FlowSpec modifyFlow(FlowSpec flow, Network network, Random random) {
        FlowSpec.Builder builder = flow.toBuilder();
        if (random.nextBoolean()) {
            // The return to the original is the decrease. Below it, a meter could drop the lab's fixed-rate packets.
            builder.setBandwidthKbps(Math.min(FlowSpecs.MAX_BANDWIDTH_KBPS, flow.getBandwidthKbps() * 2));
        } else {
            builder.clearExcludeDomains()
                    .addExcludeDomains(network.domains()
                            .get(random.nextInt(network.domains().size()))
                            .id());
        }
        return builder.build();
    }

    private <T> T choose(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
