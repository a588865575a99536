package io.bulkhead.lab.dataplane.ovs;

import com.google.common.collect.Iterables;
import io.bulkhead.lab.dataplane.EvidenceWriter;
import io.bulkhead.lab.dataplane.FlowRegistry;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.dataplane.ovs.DomainCapture.Delivery;
import io.bulkhead.lab.dataplane.ovs.DomainCapture.LinkEntry;
import io.bulkhead.lab.dataplane.ovs.DomainCapture.Transmission;
import io.bulkhead.lab.dataplane.ovs.HostTraffic.SentPacket;
import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.lab.evidence.PacketRecord.Outcome;
import io.bulkhead.lab.evidence.PathRecord;
import io.bulkhead.lab.evidence.PathRecord.TablePath;
import io.bulkhead.softswitch.link.Wiring;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Derives packets.jsonl from the captures. A packet's links and its delivery are observed. Open vSwitch tells neither
 * which entry a packet matched nor why it dropped one, so {@code path_id} is the version nearest in time that agrees
 * with the links, and a loss is {@code link_down} if the link in question was cut, and {@code no_rule} otherwise.
 */
final class PacketEvidence {
    private static final long MAX_VERSION_DISTANCE_US = 1_000_000;

    /** Tells whether a link was cut at about the time when a packet was sent. */
    interface LinkOutages {
        boolean wasDown(String linkId, long sentNs);
    }

    private record Fate(@Nullable String pathId, List<String> links, Outcome outcome) {}

    private record RunKey(String flowId, int copyIndex) {}

    private final Wiring wiring;
    private final LinkOutages outages;
    private final List<SentPacket> packets;
    private final List<List<Transmission>> transmissionsByPacket = new ArrayList<>();
    private final Map<String, List<PathRecord>> pathsByFlow = new HashMap<>();

    PacketEvidence(Wiring wiring, LinkOutages outages, List<SentPacket> packets) {
        this.wiring = wiring;
        this.outages = outages;
        this.packets = packets;
        packets.forEach(packet -> transmissionsByPacket.add(new ArrayList<>()));
    }

    /** The transmissions of one switch come in their order. An injected frame may carry any number. */
    void addTransmission(Transmission transmission, int packetNumber) {
        if (packetNumber >= 0 && packetNumber < packets.size()) {
            transmissionsByPacket.get(packetNumber).add(transmission);
        }
    }

    /** The records of one flow come in time order. */
    void addPaths(PathRecord record) {
        pathsByFlow.computeIfAbsent(record.flowId(), id -> new ArrayList<>()).add(record);
    }

    void writePackets(FlowRegistry flows, long timeZeroNs, EvidenceWriter writer) throws IOException {
        Map<RunKey, PacketRecord> openRuns = new LinkedHashMap<>();
        for (int number = 0; number < packets.size(); number++) {
            SentPacket packet = packets.get(number);
            String flowId = flows.getFlowId(packet.flowIndex());
            long sentUs = LabClock.toEvidenceTimeUs(packet.sentNs(), timeZeroNs);
            List<Fate> fates = listFates(packet, transmissionsByPacket.get(number), flowId, sentUs);
            for (int index = 0; index < fates.size(); index++) {
                extendRun(openRuns, new RunKey(flowId, index), fates.get(index), sentUs, writer);
            }
        }
        for (PacketRecord run : openRuns.values()) {
            writer.writePackets(run);
        }
    }

    private static void extendRun(
            Map<RunKey, PacketRecord> openRuns, RunKey key, Fate fate, long sentUs, EvidenceWriter writer)
            throws IOException {
        PacketRecord run = openRuns.get(key);
        if (run != null && !fate.equals(new Fate(run.pathId(), run.links(), run.outcome()))) {
            writer.writePackets(run);
            run = null;
        }
        long count = run == null ? 1 : run.count() + 1;
        long firstSentUs = run == null ? sentUs : run.firstSentUs();
        openRuns.put(
                key,
                new PacketRecord(key.flowId, fate.pathId(), count, firstSentUs, sentUs, fate.links(), fate.outcome()));
    }

    /** Returns the fate of each copy. Copies may meet at a switch, so they are told apart by the paths that fit them best. */
    private List<Fate> listFates(SentPacket packet, List<Transmission> transmissions, String flowId, long sentUs) {
        List<PathRecord> history = pathsByFlow.getOrDefault(flowId, List.of());
        boolean hasOtherReceivers = packet.headers().receiver() != 0;
        if (!hasOtherReceivers
                && history.stream().allMatch(record -> record.listActivePaths().size() < 2)) {
            return List.of(findFate(packet, transmissions, history, sentUs));
        }
        List<String> crossedLinks = transmissions.stream().map(this::getLinkId).toList();
        ToLongFunction<PathRecord> getScore = record -> computeScore(record, crossedLinks, packet);
        long maxScore = history.stream()
                .filter(record -> record.equals(findTables(history, sentUs, record::equals)))
                .mapToLong(getScore)
                .max()
                .orElse(0);
        PathRecord tables = findTables(history, sentUs, record -> getScore.applyAsLong(record) == maxScore);
        List<Fate> fates = new ArrayList<>();
        for (TablePath path : tables == null ? List.<TablePath>of() : tables.listActivePaths()) {
            PathRecord copyTables = new PathRecord(sentUs, flowId, false, path, null);
            fates.add(findFate(packet, takeCopy(transmissions, path, packet), List.of(copyTables), sentUs));
        }
        if (hasOtherReceivers) {
            transmissions.clear();
        }
        if (fates.isEmpty() || !transmissions.isEmpty()) {
            fates.add(findFate(packet, transmissions, history, sentUs));
        }
        return fates;
    }

    /** Returns the number of crossed links that the tables explain, less their copies that did not start although they could. */
    private long computeScore(PathRecord tables, List<String> crossedLinks, SentPacket packet) {
        long score = 0;
        for (TablePath path : tables.listActivePaths()) {
            long count = path.links().stream().takeWhile(crossedLinks::contains).count();
            boolean isMissing = count == 0
                    && !path.links().isEmpty()
                    && !outages.wasDown(path.links().get(0), packet.sentNs());
            score += isMissing ? -1 : count;
        }
        return score;
    }

    /** Removes and returns the transmissions of the copy that has followed {@code path}. */
    private List<Transmission> takeCopy(List<Transmission> transmissions, TablePath path, SentPacket packet) {
        List<Transmission> taken = new ArrayList<>();
        int switchIndex = wiring.getSwitchOfEndpoint(packet.headers().source());
        for (String linkId : path.links()) {
            // Another receiver's copy may cross the link in the opposite direction.
            int senderIndex = switchIndex;
            if (!moveFirst(
                    transmissions,
                    candidate -> candidate.switchIndex() == senderIndex && linkId.equals(getLinkId(candidate)),
                    taken)) {
                return taken;
            }
            LinkEntry entry = (LinkEntry) taken.get(taken.size() - 1);
            switchIndex = wiring.getSwitchOfLinkEnd(Wiring.getOppositeEnd(entry.linkEnd()));
        }
        moveFirst(
                transmissions,
                candidate -> candidate instanceof Delivery delivery
                        && delivery.endpointIndex()
                                == wiring.getPortOwner(packet.headers().destination()),
                taken);
        return taken;
    }

    private static boolean moveFirst(
            List<Transmission> source, Predicate<Transmission> condition, List<Transmission> target) {
        int index = Iterables.indexOf(source, condition::test);
        return index >= 0 && target.add(source.remove(index));
    }

    /** Returns an empty string for a delivery. */
    private String getLinkId(Transmission transmission) {
        return transmission instanceof LinkEntry entry
                ? wiring.getNetwork()
                        .links()
                        .get(Wiring.getLinkIndex(entry.linkEnd()))
                        .id()
                : "";
    }

    private Fate findFate(SentPacket packet, List<Transmission> transmissions, List<PathRecord> history, long sentUs) {
        List<String> links = new ArrayList<>();
        Transmission next = takeTransmission(
                transmissions, wiring.getSwitchOfEndpoint(packet.headers().source()));
        while (next instanceof LinkEntry entry) {
            links.add(getLinkId(entry));
            next = takeTransmission(transmissions, wiring.getSwitchOfLinkEnd(Wiring.getOppositeEnd(entry.linkEnd())));
        }
        if (next instanceof Delivery delivery) {
            boolean isDelivered = delivery.frameHash() == packet.deliveredHash()
                    && delivery.endpointIndex()
                            == wiring.getPortOwner(packet.headers().destination());
            PathRecord tables = findTables(
                    history, sentUs, record -> getActiveLinks(record).equals(links) && record.active() != null);
            return new Fate(getPathId(tables), links, isDelivered ? Outcome.DELIVERED : Outcome.MISDELIVERED);
        }
        return explainLoss(packet, links, history, sentUs);
    }

    private Fate explainLoss(SentPacket packet, List<String> links, List<PathRecord> history, long sentUs) {
        int count = links.size();
        Predicate<PathRecord> isPrefix = record -> getActiveLinks(record).size() >= count
                && getActiveLinks(record).subList(0, count).equals(links);
        if (count > 0 && outages.wasDown(links.get(count - 1), packet.sentNs())) {
            return new Fate(getPathId(findTables(history, sentUs, isPrefix)), links, Outcome.LINK_DOWN);
        }
        // A capture does not show a frame that an interface refuses.
        Predicate<PathRecord> isNextLinkDown =
                isPrefix.and(record -> getActiveLinks(record).size() > count
                        && outages.wasDown(getActiveLinks(record).get(count), packet.sentNs()));
        PathRecord tables =
                findTables(history, sentUs, isNextLinkDown.or(record -> count == 0 && record.active() == null));
        if (tables != null && isNextLinkDown.test(tables)) {
            return new Fate(getPathId(tables), getActiveLinks(tables).subList(0, count + 1), Outcome.LINK_DOWN);
        }
        return new Fate(getPathId(count == 0 ? tables : findTables(history, sentUs, isPrefix)), links, Outcome.NO_RULE);
    }

    /** Returns the nearest state that satisfies {@code isConsistent}, or else the state at {@code sentUs}. */
    private static @Nullable PathRecord findTables(
            List<PathRecord> history, long sentUs, Predicate<PathRecord> isConsistent) {
        PathRecord current = null;
        PathRecord nearest = null;
        long nearestDistanceUs = MAX_VERSION_DISTANCE_US;
        for (int index = 0; index < history.size(); index++) {
            PathRecord record = history.get(index);
            long fromUs = index == 0 && record.timeUs() == 0 ? sentUs : record.timeUs();
            long untilUs = index + 1 < history.size() ? history.get(index + 1).timeUs() : Math.max(fromUs, sentUs);
            long distanceUs = Math.max(0, Math.max(fromUs - sentUs, sentUs - untilUs));
            if (distanceUs == 0) {
                current = record;
            }
            if (distanceUs < nearestDistanceUs && isConsistent.test(record)) {
                nearest = record;
                nearestDistanceUs = distanceUs;
            }
        }
        return nearest == null ? current : nearest;
    }

    private static @Nullable Transmission takeTransmission(List<Transmission> transmissions, int switchIndex) {
        for (int index = 0; index < transmissions.size(); index++) {
            if (transmissions.get(index).switchIndex() == switchIndex) {
                return transmissions.remove(index);
            }
        }
        return null;
    }

    private static List<String> getActiveLinks(PathRecord record) {
        TablePath active = record.active();
        return active == null ? List.of() : active.links();
    }

    private static @Nullable String getPathId(@Nullable PathRecord record) {
        TablePath active = record == null ? null : record.active();
        return active == null ? null : active.pathId();
    }
}
