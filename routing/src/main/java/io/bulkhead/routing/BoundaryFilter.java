package io.bulkhead.routing;

import com.google.common.hash.Hashing;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.Site;
import io.bulkhead.model.match.MatchRules;
import io.bulkhead.protocol.AccessCosts;
import io.bulkhead.protocol.ChildBoundary;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.CostAlternative;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.CostRow;
import io.bulkhead.protocol.HeldLeg;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.PlanReport;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.ReplyBatch;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.UplinkCosts;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Reduces one session's reports to the {@link ChildBoundary} of its Welcome, so that an honest child whose inventory is
 * older or newer than its parent's causes no {@link InvalidClaimException}.
 */
public final class BoundaryFilter {
    private final IntSet ports = new IntOpenHashSet();
    private final Int2ObjectMap<Site> portSites = new Int2ObjectOpenHashMap<>();
    private final IntSet endpoints = new IntOpenHashSet();
    private final IntSet sharedSrlgs;

    /** The parent's sites of these ports are too far apart for the child's latencies. No costs name them. */
    private final IntSet movedPorts = new IntOpenHashSet();

    public BoundaryFilter(ChildBoundary boundary) {
        for (ChildBoundary.Port port : boundary.getPortsList()) {
            ports.add(port.getNumber());
            if (port.hasSite()) {
                portSites.put(port.getNumber(), port.getSite());
            }
        }
        boundary.getEndpointsList().forEach(endpoint -> endpoints.add(endpoint.getNumber()));
        sharedSrlgs = new IntOpenHashSet(boundary.getSharedSrlgsList());
    }

    public static ChildBoundary createBoundary(BoundaryTopology topology, int childNumber) {
        ParentInventory inventory = topology.getInventory();
        ChildBoundary.Builder boundary = ChildBoundary.newBuilder();
        for (BoundaryLink link : inventory.getBoundaryLinksList()) {
            boolean isAtA = link.getDomainA() == childNumber;
            if (isAtA || link.getDomainB() == childNumber) {
                ChildBoundary.Port.Builder port = boundary.addPortsBuilder()
                        .setLineRateKbps(link.getCapacityKbps())
                        .setNumber(link.getNumber())
                        .setCapacityKbps(topology.getCapacityKbps(2 * link.getNumber()));
                if (isAtA ? link.hasSiteA() : link.hasSiteB()) {
                    port.setSite(isAtA ? link.getSiteA() : link.getSiteB());
                }
            }
        }
        Map<String, Integer> portGroups = new HashMap<>();
        for (EndpointEntry endpoint : inventory.getEndpointsList()) {
            if (endpoint.getDomain() == childNumber) {
                boundary.addEndpointsBuilder()
                        .setNumber(endpoint.getNumber())
                        .setAddressHash(hashAddresses(endpoint))
                        .setPortGroup(portGroups.computeIfAbsent(
                                MatchRules.getPortGroup(endpoint), unused -> endpoint.getNumber()));
            }
        }
        inventory.getSharedSrlgsList().forEach(srlg -> boundary.addSharedSrlgs(srlg.getNumber()));
        return boundary.build();
    }

    /** Covers the fields of an endpoint that a parent and its child both have, and change only while no flow uses it. */
    public static long hashAddresses(EndpointEntry endpoint) {
        return Hashing.farmHashFingerprint64()
                .hashBytes(EndpointEntry.newBuilder()
                        .setIp(endpoint.getIp())
                        .addAllPrefixes(endpoint.getPrefixesList())
                        .build()
                        .toByteArray())
                .asLong();
    }

    public Report filterReport(Report report) {
        if (report.getPortsCount() + report.getPlansCount() + report.getRepliesCount() == 0 && !report.hasCosts()) {
            return report;
        }
        Report.Builder filtered = report.toBuilder().clearPorts();
        for (PortStatus status : report.getPortsList()) {
            if (ports.contains(status.getPort())) {
                filtered.addPorts(status);
            }
        }
        if (report.hasCosts()) {
            filtered.setCosts(filterCosts(report.getCosts()));
        }
        for (int index = 0; index < report.getPlansCount(); index++) {
            PlanReport plan = report.getPlans(index);
            if (plan.hasCosts()) {
                filtered.setPlans(index, plan.toBuilder().setCosts(filterCosts(plan.getCosts())));
            }
        }
        for (int index = 0; index < report.getRepliesCount(); index++) {
            ReplyBatch batch = report.getReplies(index);
            for (int answer = 0; answer < batch.getAnswersCount(); answer++) {
                if (hasUnknownElement(batch.getAnswers(answer))) {
                    filtered.getRepliesBuilder(index).setAnswers(answer, filterAnswer(batch.getAnswers(answer)));
                }
            }
        }
        return filtered.build();
    }

    private CostAdvertisement filterCosts(CostAdvertisement costs) {
        if (costs.hasWithSilentSwitches()) {
            addMovedPorts(costs.getWithSilentSwitches());
        }
        addMovedPorts(costs);
        int[] columns = selectColumns(costs.getPortsList(), this::isRoutable);
        CostAdvertisement.Builder filtered = costs.toBuilder()
                .clearPorts()
                .addAllPorts(selectValues(costs.getPortsList(), 0, columns))
                .clearPortLatenciesUs()
                .clearAccessCosts();
        if (costs.getPortGroupsCount() > 0) {
            filtered.clearPortGroups().addAllPortGroups(selectValues(costs.getPortGroupsList(), 0, columns));
        }
        if (costs.hasWithSilentSwitches()) {
            filtered.setWithSilentSwitches(filterCosts(costs.getWithSilentSwitches()));
        }
        for (int row : columns) {
            filtered.addAllPortLatenciesUs(
                    selectValues(costs.getPortLatenciesUsList(), row * costs.getPortsCount(), columns));
        }
        for (AccessCosts access : costs.getAccessCostsList()) {
            List<Integer> knownEndpoints = selectKnown(access.getEndpointsList(), endpoints);
            if (!knownEndpoints.isEmpty()) {
                AccessCosts.Builder row = access.toBuilder().clearEndpoints().addAllEndpoints(knownEndpoints);
                filtered.addAccessCosts(columns.length == costs.getPortsCount() ? row : filterColumns(row, columns));
            }
        }
        return filtered.build();
    }

    private static AccessCosts.Builder filterColumns(AccessCosts.Builder row, int[] columns) {
        for (UplinkCosts.Builder uplink : row.getUplinksBuilderList()) {
            List<Integer> latenciesUs = selectValues(uplink.getLatenciesUsList(), 0, columns);
            uplink.clearLatenciesUs().addAllLatenciesUs(latenciesUs);
        }
        List<Integer> latenciesUs = selectValues(row.getLatenciesUsList(), 0, columns);
        return row.clearLatenciesUs().addAllLatenciesUs(latenciesUs);
    }

    private void addMovedPorts(CostAdvertisement costs) {
        int[] columns = selectColumns(costs.getPortsList(), portSites::containsKey);
        for (int row : columns) {
            for (int column : columns) {
                int entryPort = costs.getPorts(row);
                int exitPort = costs.getPorts(column);
                if (Latency.clampLatency(costs.getPortLatenciesUs(row * costs.getPortsCount() + column))
                        < SpeedOfLight.computeLatencyUs(portSites.get(entryPort), portSites.get(exitPort))) {
                    movedPorts.add(entryPort);
                    movedPorts.add(exitPort);
                }
            }
        }
    }

    private boolean hasUnknownElement(LegAnswer answer) {
        for (HeldLeg leg : answer.getLegsList()) {
            for (int index = 0; index < leg.getSharedSrlgsCount(); index++) {
                if (!sharedSrlgs.contains(leg.getSharedSrlgs(index))) {
                    return true;
                }
            }
        }
        CostCorrection correction = answer.getCorrection();
        for (int index = 0; index < correction.getTerminalsCount(); index++) {
            if (!isKnownTerminal(correction.getTerminals(index))) {
                return true;
            }
        }
        for (CostAlternative alternative : correction.getAlternativesList()) {
            for (CostRow row : alternative.getRowsList()) {
                if (!isKnownTerminal(row.getTerminal())) {
                    return true;
                }
            }
        }
        return false;
    }

    private LegAnswer filterAnswer(LegAnswer answer) {
        LegAnswer.Builder filtered = answer.toBuilder().clearLegs();
        for (HeldLeg leg : answer.getLegsList()) {
            filtered.addLegs(leg.toBuilder()
                    .clearSharedSrlgs()
                    .addAllSharedSrlgs(selectKnown(leg.getSharedSrlgsList(), sharedSrlgs)));
        }
        if (answer.hasCorrection()) {
            filtered.setCorrection(filterCorrection(answer.getCorrection()));
        }
        return filtered.build();
    }

    private CostCorrection filterCorrection(CostCorrection correction) {
        int[] columns = selectColumns(correction.getTerminalsList(), this::isKnownTerminal);
        CostCorrection.Builder filtered = correction.toBuilder()
                .clearTerminals()
                .addAllTerminals(selectValues(correction.getTerminalsList(), 0, columns))
                .clearAlternatives();
        for (CostAlternative alternative : correction.getAlternativesList()) {
            CostAlternative.Builder rows = filtered.addAlternativesBuilder();
            for (CostRow row : alternative.getRowsList()) {
                if (isKnownTerminal(row.getTerminal())) {
                    rows.addRows(row.toBuilder()
                            .clearLatenciesUs()
                            .addAllLatenciesUs(selectValues(row.getLatenciesUsList(), 0, columns)));
                }
            }
        }
        return filtered.build();
    }

    private boolean isRoutable(int port) {
        return ports.contains(port) && !movedPorts.contains(port);
    }

    /** A correction has only the endpoints of its request. */
    private boolean isKnownTerminal(int terminal) {
        return Terminal.isEndpoint(terminal) || ports.contains(Terminal.getNumber(terminal));
    }

    private static List<Integer> selectKnown(List<Integer> numbers, IntSet knownNumbers) {
        return numbers.stream()
                .filter(number -> knownNumbers.contains((int) number))
                .toList();
    }

    private static int[] selectColumns(List<Integer> header, IntPredicate filter) {
        return IntStream.range(0, header.size())
                .filter(column -> filter.test(header.get(column)))
                .toArray();
    }

    private static List<Integer> selectValues(List<Integer> values, int offset, int[] columns) {
        return Arrays.stream(columns)
                .mapToObj(column -> values.get(offset + column))
                .toList();
    }
}
