package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.CLOCK_SLACK_US;
import static io.bulkhead.lab.judge.Tolerances.NEVER;

import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.lab.evidence.PacketRecord.Outcome;
import io.bulkhead.lab.workload.TrafficSample;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Receivers;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Real packets followed one whole version of their path, and were lost only for a cause that the evidence shows. */
final class PacketCheck {
    private static final int MIN_SAMPLED_FLOW_COUNT = 500;

    /** Nine tenths of the 20 packets a second that a sampled flow sends. */
    private static final int MIN_SAMPLED_PACKETS_PER_SECOND = 18;

    /** How long a starved sender may pause between two packets of a record. */
    private static final long COPY_TOLERANCE_US = 1_000_000;

    private final Run run;
    private final Findings violations;

    PacketCheck(Run run) {
        this.run = run;
        violations = run.violations();
    }

    void check(FlowHistory flow) {
        for (PacketRecord packets : flow.getPackets()) {
            // The packets of a record have the same fate, so its first and last packet stand for all.
            LongStream.of(packets.firstSentUs(), packets.lastSentUs())
                    .distinct()
                    .forEach(timeUs -> checkPacket(flow, packets, timeUs));
        }
        flow.getTables().forEach(table -> checkCopies(flow, table));
        if (flow.getPackets().isEmpty()
                && flow.hasStateAt(run.getSettledUs(), FlowState.INSTALLED)
                && flow.hasStateAt(NEVER, FlowState.INSTALLED)) {
            violations.add(Violation.TOO_FEW_PACKETS, flow, run.endUs(), "installed, but sent no packet");
        }
    }

    /** While the tables have two active paths, a packet that is recorded on one must be recorded on the other too. */
    private void checkCopies(FlowHistory flow, TableState table) {
        List<TracedPath> paths = table.listActivePaths();
        // The second copy of a run's last packet may still be in flight.
        long toUs = Math.min(table.endUs(), run.getSettledUs()) - CLOCK_SLACK_US;
        for (int index = 0; paths.size() == 2 && index < 2; index++) {
            String otherId = paths.get(1 - index).id();
            for (PacketRecord packets : flow.getPackets()) {
                // The meter, and a switch that is down, drop a packet before it is copied.
                if (paths.get(index).id().equals(packets.pathId())
                        && !packets.links().isEmpty()) {
                    streamCopyTimesUs(packets)
                            .filter(timeUs -> timeUs > table.startUs() + CLOCK_SLACK_US && timeUs < toUs)
                            .filter(timeUs -> !hasPacket(flow, otherId, timeUs, getToleranceUs(packets, timeUs)))
                            .findFirst()
                            .ifPresent(
                                    timeUs -> violations.add(Violation.COPY_MISSING, flow, timeUs, "path " + otherId));
                }
            }
        }
    }

    /** A record can span the whole run, so its first and last packet do not stand for the other path's copies. */
    private static LongStream streamCopyTimesUs(PacketRecord packets) {
        return LongStream.concat(
                LongStream.iterate(
                        packets.firstSentUs(),
                        timeUs -> timeUs < packets.lastSentUs(),
                        timeUs -> timeUs + COPY_TOLERANCE_US),
                LongStream.of(packets.lastSentUs()));
    }

    /** Only the first and the last packet of a record have a known time. */
    private static long getToleranceUs(PacketRecord packets, long timeUs) {
        return timeUs == packets.firstSentUs() || timeUs == packets.lastSentUs()
                ? 0
                : COPY_TOLERANCE_US + (packets.lastSentUs() - packets.firstSentUs()) / packets.count();
    }

    private static boolean hasPacket(FlowHistory flow, String pathId, long sentUs, long toleranceUs) {
        return flow.getPackets().stream()
                .anyMatch(packets -> pathId.equals(packets.pathId())
                        && packets.firstSentUs() - toleranceUs <= sentUs
                        && sentUs <= packets.lastSentUs() + toleranceUs);
    }

    /** Without enough packets, the absence of losses would mean nothing. */
    void checkSampling(long durationMs) {
        List<FlowHistory> steadyFlows = run.flows().stream()
                .filter(flow -> flow.hasStateAt(0, FlowState.INSTALLED)
                        && flow.getRequests().size() == 1
                        && flow.getRevisions().stream()
                                .allMatch(revision -> TrafficSample.hasBandwidth(revision.flow())))
                .toList();
        long sampledCount = steadyFlows.stream()
                .filter(flow -> flow.getPackets().stream()
                                .mapToLong(PacketRecord::count)
                                .sum()
                        >= MIN_SAMPLED_PACKETS_PER_SECOND * computeRecordedMs(flow, durationMs) / 1000)
                .count();
        int expectedCount = Math.min(MIN_SAMPLED_FLOW_COUNT, steadyFlows.size());
        if (sampledCount < expectedCount) {
            violations.add(
                    Violation.TOO_FEW_PACKETS,
                    sampledCount + " flows sent 20 packets a second; expected " + expectedCount);
        }
    }

    /** A stream's ingress entry makes no copy for a receiver without a path, so no packet of that time has a record. */
    private static long computeRecordedMs(FlowHistory flow, long durationMs) {
        if (!Receivers.isReceiverId(flow.getId())) {
            return durationMs;
        }
        return flow.getTables().stream()
                        .filter(table -> table.active() != null)
                        .mapToLong(table ->
                                Math.max(0, Math.min(table.endUs(), 1000 * durationMs) - Math.max(table.startUs(), 0)))
                        .sum()
                / 1000;
    }

    private void checkPacket(FlowHistory flow, PacketRecord packet, long timeUs) {
        String pathId = packet.pathId();
        if (timeUs < 0) {
            // paths.jsonl need not go back before time 0.
            return;
        } else if (pathId != null) {
            checkRoute(flow, packet, pathId, timeUs);
        } else if (packet.outcome() == Outcome.DELIVERED || !packet.links().isEmpty()) {
            violations.add(Violation.PACKET_LINKS_MISMATCH, flow, timeUs, "forwarded without a path");
        }
        int crossedCount = packet.links().size() - (packet.outcome() == Outcome.LINK_DOWN ? 1 : 0);
        long entryUs = timeUs;
        for (String linkId : packet.links().subList(0, Math.max(0, crossedCount))) {
            if (getDowntime(linkId).findEndUs(entryUs - CLOCK_SLACK_US) > entryUs + CLOCK_SLACK_US) {
                violations.add(Violation.PACKET_CROSSED_FAILED_LINK, flow, timeUs, "link " + linkId);
            }
            entryUs += run.network().getNetwork().getLink(linkId).latencyUs();
        }
        if (packet.outcome() != Outcome.DELIVERED && !isLossExplained(flow, packet, timeUs)) {
            violations.add(
                    Violation.UNEXPLAINED_LOSS,
                    flow,
                    timeUs,
                    EnumNames.formatName(packet.outcome()) + " on path " + pathId + " after " + packet.links());
        }
    }

    private void checkRoute(FlowHistory flow, PacketRecord packet, String pathId, long timeUs) {
        boolean wasActive = false;
        boolean linksMatch = false;
        for (TableState table : flow.getTables()) {
            TracedPath path = table.findActivePath(pathId);
            if (path != null) {
                wasActive |= table.overlaps(timeUs - CLOCK_SLACK_US, timeUs + CLOCK_SLACK_US);
                linksMatch |= packet.outcome() == Outcome.DELIVERED
                        ? path.isComplete() && path.links().equals(packet.links())
                        : startsWith(path.links(), packet.links());
            }
        }
        if (!wasActive) {
            violations.add(Violation.PACKET_PATH_NOT_ACTIVE, flow, timeUs, "path " + pathId);
        } else if (!linksMatch) {
            violations.add(Violation.PACKET_LINKS_MISMATCH, flow, timeUs, "path " + pathId + ": " + packet.links());
        }
    }

    private boolean isLossExplained(FlowHistory flow, PacketRecord packet, long timeUs) {
        long fromUs = timeUs - CLOCK_SLACK_US;
        long lossUs = timeUs + run.computeFlightTimeUs(packet.links());
        long toUs = lossUs + CLOCK_SLACK_US;
        TracedPath path = findPath(flow, packet.pathId(), toUs);
        if (path != null && run.faults().findCompromiseUs(path, timeUs - Tolerances.GRACE_US) <= toUs) {
            return true;
        }
        return switch (packet.outcome()) {
            case TTL_EXPIRED, MISDELIVERED -> false;
            case LINK_DOWN ->
                packet.links().isEmpty()
                        ? flow.getPossibleFlows(fromUs, toUs).stream()
                                .anyMatch(spec -> run.faults()
                                        .getSwitchDown(run.network().getEndpointSwitch(spec.getSource()))
                                        .overlaps(fromUs, toUs))
                        : getDowntime(packet.links().get(packet.links().size() - 1))
                                .overlaps(fromUs, toUs);
            default ->
                path == null
                        || run.isDamaged(flow, path.id(), timeUs)
                        || run.isDamaged(flow, path.id(), lossUs)
                        || flow.isMatchWithdrawn(timeUs)
                        || flow.isMatchWithdrawn(lossUs)
                        || (packet.pathId() == null
                                && run.mayBePreempted(
                                        flow,
                                        flow.getTableAt(timeUs).active() == null
                                                ? flow.getTableAt(timeUs).startUs()
                                                : timeUs))
                        || flow.hasStateAt(toUs, FlowState.REFUSED)
                        || flow.hasStateAt(fromUs, FlowState.REFUSED)
                        || (packet.pathId() == null && findPath(flow, null, fromUs) == null)
                        || (packet.outcome() == Outcome.METERED
                                && flow.getPossibleFlows(fromUs, toUs).size() > 1);
        };
    }

    /** Returns the longest form of the packet's path or, for a packet without one, the last path before a gap. */
    private static @Nullable TracedPath findPath(FlowHistory flow, @Nullable String pathId, long untilUs) {
        TracedPath found = null;
        TracedPath previous = null;
        for (TableState table : flow.getTables()) {
            TracedPath path = table.active();
            if (table.startUs() > untilUs) {
                break;
            } else if (pathId == null) {
                found = previous != null && path == null ? previous : found;
            } else {
                TracedPath own = table.findActivePath(pathId);
                found = own != null && (found == null || own.isComplete()) ? own : found;
            }
            previous = path;
        }
        return found == null ? previous : found;
    }

    private Intervals getDowntime(String linkId) {
        return run.faults().getLinkDown(2 * run.network().getNetwork().getLinkIndex(linkId));
    }

    private static boolean startsWith(List<String> links, List<String> prefix) {
        return prefix.size() <= links.size() && links.subList(0, prefix.size()).equals(prefix);
    }
}
