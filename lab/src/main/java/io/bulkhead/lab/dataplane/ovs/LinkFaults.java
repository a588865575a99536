package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.lab.dataplane.EmulatedNetwork.Elements;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.openflow.pipeline.LinkQueues;
import io.bulkhead.softswitch.link.Condition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;

/** Cuts and repairs veth pairs. A cut takes both interfaces down; a silent cut gives both a queue of length 0. */
final class LinkFaults implements PacketEvidence.LinkOutages {
    /** Lets {@code ip} and {@code tc} start, so that only their system calls follow the fault's instant. */
    private static final long LEAD_NS = 40_000_000;

    /** Bounds the time from a packet's departure to its arrival at a link, and the time that a fault takes. */
    private static final long TOLERANCE_NS = 50_000_000;

    private record Batch(int domainIndex, String program) {}

    private final OvsTopology topology;
    private final Network network;
    private final Map<String, Condition> linkConditions = new HashMap<>();
    private final Map<String, Condition> switchConditions = new HashMap<>();

    /** By link ID and time. It combines the link's own condition with those of its switches. */
    private final Map<String, NavigableMap<Long, Condition>> histories = new HashMap<>();

    LinkFaults(OvsTopology topology) {
        this.topology = topology;
        network = topology.getWiring().getNetwork();
    }

    /** Returns the instant at which the interfaces started to change. */
    long setCondition(Elements elements, Condition condition, long notBeforeNs) throws IOException {
        elements.linkIds().forEach(id -> linkConditions.put(network.getLink(id).id(), condition));
        elements.switchIds()
                .forEach(id -> switchConditions.put(network.getSwitch(id).id(), condition));
        List<Link> changedLinks = network.links().stream()
                .filter(link -> computeCondition(link) != getCondition(link.id(), Long.MAX_VALUE))
                .toList();
        Map<Batch, List<String>> batches = new LinkedHashMap<>();
        changedLinks.forEach(link -> addCommands(link, batches));
        long timeNs = runBatches(batches, Math.max(notBeforeNs, LabClock.getTimeNs() + LEAD_NS));
        for (Link link : changedLinks) {
            histories.computeIfAbsent(link.id(), id -> new TreeMap<>()).put(timeNs, computeCondition(link));
        }
        return timeNs;
    }

    @Override
    public boolean wasDown(String linkId, long sentNs) {
        return getCondition(linkId, sentNs) != Condition.UP
                || getCondition(linkId, sentNs + TOLERANCE_NS) != Condition.UP;
    }

    private Condition getCondition(String linkId, long timeNs) {
        NavigableMap<Long, Condition> history = histories.get(linkId);
        Map.Entry<Long, Condition> change = history == null ? null : history.floorEntry(timeNs);
        return change == null ? Condition.UP : change.getValue();
    }

    private Condition computeCondition(Link link) {
        List<Condition> conditions = List.of(
                linkConditions.getOrDefault(link.id(), Condition.UP),
                switchConditions.getOrDefault(link.a(), Condition.UP),
                switchConditions.getOrDefault(link.b(), Condition.UP));
        if (conditions.contains(Condition.DOWN)) {
            return Condition.DOWN;
        }
        return conditions.contains(Condition.SILENTLY_DOWN) ? Condition.SILENTLY_DOWN : Condition.UP;
    }

    private void addCommands(Link link, Map<Batch, List<String>> batches) {
        Condition previous = getCondition(link.id(), Long.MAX_VALUE);
        Condition next = computeCondition(link);
        int firstEnd = 2 * network.getLinkIndex(link.id());
        for (int linkEnd : List.of(firstEnd, firstEnd + 1)) {
            int domainIndex = topology.getDomainOfLinkEnd(linkEnd);
            String name = OvsTopology.getLinkInterface(linkEnd);
            if (previous == Condition.DOWN || next == Condition.DOWN) {
                batches.computeIfAbsent(new Batch(domainIndex, "ip"), batch -> new ArrayList<>())
                        .add("link set " + name + (next == Condition.DOWN ? " down" : " up"));
            }
            if (previous == Condition.SILENTLY_DOWN || next == Condition.SILENTLY_DOWN) {
                batches.computeIfAbsent(new Batch(domainIndex, "tc"), batch -> new ArrayList<>())
                        .addAll(
                                next == Condition.SILENTLY_DOWN
                                        ? List.of("qdisc replace dev " + name + " root handle 2: pfifo limit 0")
                                        : LinkQueues.createCommands(name, link.capacityKbps(), false));
            }
        }
    }

    private long runBatches(Map<Batch, List<String>> batches, long startNs) throws IOException {
        Map<Command, List<String>> commands = new LinkedHashMap<>();
        for (Map.Entry<Batch, List<String>> entry : batches.entrySet()) {
            NetworkNamespace namespace =
                    topology.getDomainNamespace(entry.getKey().domainIndex());
            commands.put(new Command(namespace.wrapCommand(entry.getKey().program(), "-batch", "-")), entry.getValue());
        }
        while (LabClock.getTimeNs() < startNs) {
            LockSupport.parkNanos(startNs - LabClock.getTimeNs());
        }
        long timeNs = LabClock.getTimeNs();
        for (Map.Entry<Command, List<String>> entry : commands.entrySet()) {
            entry.getKey().sendInput(entry.getValue());
        }
        for (Command command : commands.keySet()) {
            command.awaitOutput();
        }
        return timeNs;
    }
}
