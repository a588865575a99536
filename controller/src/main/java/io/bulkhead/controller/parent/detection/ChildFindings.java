package io.bulkhead.controller.parent.detection;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.primitives.UnsignedInts;
import io.bulkhead.controller.PortCauses;
import io.bulkhead.controller.parent.child.LinkFaults;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.update.HealthTracker;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.Findings;
import io.bulkhead.protocol.FlowFinding;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.protocol.ImpairedLeg;
import io.bulkhead.protocol.Measurement;
import io.bulkhead.protocol.PortFinding;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One child's findings, indexed, without the endpoints of other children and the values that are not defined. */
public final class ChildFindings {
    private static final FlowHealth PORT_DOWN = createHealth(Level.DOWN, Cause.ACCESS_PORT_DOWN);
    private static final FlowHealth PORT_WAS_DOWN = createHealth(Level.UNKNOWN, Cause.ACCESS_PORT_DOWN);
    private static final FlowHealth DISCONNECTED = createHealth(Level.UNKNOWN, Cause.INGRESS_SWITCH_DISCONNECTED);

    private final int domain;
    private final IntSet downEndpoints;
    private final IntSet disconnectedEndpoints;
    private final IntSet endpointsOfLegs = new IntLinkedOpenHashSet();

    private final Int2ObjectMap<PortFinding> findingsByEndpoint = new Int2ObjectLinkedOpenHashMap<>();

    // The child chooses these keys, and HashMap stays fast when they collide.
    private final Map<Long, ImpairedLeg> legsById = new HashMap<>();
    private final Table<Long, Integer, ImpairedLeg> legsByIdAndEndpoint = HashBasedTable.create();
    private final Map<Long, FlowFinding> findingsByFlowKey = new LinkedHashMap<>();

    ChildFindings(BoundaryTopology topology, int domain, Findings findings, Set<Long> unreadLegIds) {
        this.domain = domain;
        downEndpoints = selectOwnEndpoints(topology, findings.getDownEndpointsList());
        disconnectedEndpoints = selectOwnEndpoints(topology, findings.getDisconnectedEndpointsList());
        for (PortFinding finding : findings.getEndpointsList()) {
            if (isOwnEndpoint(topology, finding.getNumber())) {
                findingsByEndpoint.put(finding.getNumber(), LinkFaults.copyDefinedValues(finding));
            }
        }
        for (ImpairedLeg leg : findings.getLegsList()) {
            if (leg.getLegId() != 0
                    && (isDefined(leg.getCause())
                            || (leg.getCause() == Cause.NONE
                                    && (leg.getIsUnverified() || leg.getDropsFrames() || leg.getIsQuarantined())))) {
                if (!leg.hasEndpoint()) {
                    legsById.put(leg.getLegId(), leg);
                } else if (isOwnEndpoint(topology, leg.getEndpoint())) {
                    legsByIdAndEndpoint.put(leg.getLegId(), leg.getEndpoint(), leg);
                    endpointsOfLegs.add(leg.getEndpoint());
                }
            }
        }
        for (long legId : unreadLegIds) {
            ImpairedLeg reported = legsById.getOrDefault(legId, ImpairedLeg.getDefaultInstance());
            legsById.put(
                    legId,
                    reported.toBuilder().setLegId(legId).setIsUnverified(true).build());
        }
        for (FlowFinding finding : findings.getFlowsList()) {
            FlowFinding copy = copyFinding(finding);
            if (!copy.equals(FlowFinding.getDefaultInstance())) {
                finding.getFlowKeysList().forEach(key -> findingsByFlowKey.put(key, copy));
            }
        }
    }

    /** A copy has no unknown fields, which would reach the log. */
    private FlowFinding copyFinding(FlowFinding finding) {
        FlowFinding.Builder copy = FlowFinding.newBuilder();
        Level level = finding.getHealth().getLevel();
        Cause cause = finding.getHealth().getCause();
        if (level != Level.OK && level != Level.UNRECOGNIZED && isDefined(cause)) {
            copy.setHealth(
                    cause == Cause.DOMAIN_QUARANTINED
                            ? HealthTracker.createQuarantineHealth(domain)
                            : createHealth(level, cause));
        }
        if (finding.hasMeasurement()) {
            Measurement claimed = finding.getMeasurement();
            copy.getMeasurementBuilder()
                    .setLossPpm(UnsignedInts.min(claimed.getLossPpm(), LossEstimate.MILLION))
                    .setLatencyUs(UnsignedInts.min(claimed.getLatencyUs(), Integer.MAX_VALUE))
                    .setLatencyErrorUs(UnsignedInts.min(claimed.getLatencyErrorUs(), Integer.MAX_VALUE));
        }
        return copy.build();
    }

    Measurement findMeasurement(Flow direction) {
        return findingsByFlowKey
                .getOrDefault(direction.key, FlowFinding.getDefaultInstance())
                .getMeasurement();
    }

    static FlowHealth createHealth(Level level, Cause cause) {
        return FlowHealth.newBuilder().setLevel(level).setCause(cause).build();
    }

    private static boolean isDefined(Cause cause) {
        return cause != Cause.NONE && cause != Cause.UNRECOGNIZED;
    }

    private IntSet selectOwnEndpoints(BoundaryTopology topology, List<Integer> numbers) {
        IntSet selected = new IntLinkedOpenHashSet();
        for (int number : numbers) {
            if (isOwnEndpoint(topology, number)) {
                selected.add(number);
            }
        }
        return selected;
    }

    private boolean isOwnEndpoint(BoundaryTopology topology, int number) {
        EndpointEntry endpoint = topology.findEndpoint(number);
        return endpoint != null && endpoint.getDomain() == domain;
    }

    /** Returns whether it concerns no flows but those of {@link #getFlowKeys}. */
    boolean concernsOnlyListedFlows() {
        return !concernsRoutes() && disconnectedEndpoints.isEmpty();
    }

    Set<Long> getFlowKeys() {
        return findingsByFlowKey.keySet();
    }

    /** Returns whether it may concern flows that start in another child. */
    boolean concernsRoutes() {
        return hasImpairedLegs() || !downEndpoints.isEmpty() || !findingsByEndpoint.isEmpty();
    }

    public boolean hasImpairedLegs() {
        return !legsById.isEmpty() || !legsByIdAndEndpoint.isEmpty();
    }

    boolean concernsEndpoint(int number) {
        return isEndpointDown(number) || findingsByEndpoint.containsKey(number) || endpointsOfLegs.contains(number);
    }

    private boolean isEndpointDown(int number) {
        return downEndpoints.contains(number);
    }

    private boolean isConfirmedDown(int number) {
        return isEndpointDown(number) && !disconnectedEndpoints.contains(number);
    }

    @Nullable
    ImpairedLeg findLeg(long legId) {
        return legsById.isEmpty() ? null : legsById.get(legId);
    }

    /** Returns what concerns only the paths of the leg to {@code endpoint}. */
    @Nullable
    ImpairedLeg findLeg(long legId, int endpoint) {
        return endpointsOfLegs.contains(endpoint) ? legsByIdAndEndpoint.get(legId, endpoint) : null;
    }

    /**
     * Returns what the child has found about {@code direction}, apart from its legs. A port may have come up unreported if
     * its switch is disconnected, or the child {@code isSilent}.
     */
    @Nullable
    FlowHealth findHealth(Flow direction, boolean isSilent) {
        int source = direction.source.getNumber();
        int destination = direction.destination.getNumber();
        if (!isSilent && (isConfirmedDown(source) || isConfirmedDown(destination))) {
            return PORT_DOWN;
        }
        if (disconnectedEndpoints.contains(source)) {
            return DISCONNECTED;
        }
        if (isEndpointDown(source) || isEndpointDown(destination)) {
            return PORT_WAS_DOWN;
        }
        FlowFinding finding = direction.source.getDomain() == domain ? findingsByFlowKey.get(direction.key) : null;
        FlowHealth health = finding != null && finding.hasHealth() ? finding.getHealth() : null;
        PortFinding none = PortFinding.getDefaultInstance();
        return addPortCause(
                health,
                PortCauses.selectWorse(
                        findingsByEndpoint.getOrDefault(source, none).getInboundCause(),
                        findingsByEndpoint.getOrDefault(destination, none).getOutboundCause()));
    }

    /** Returns {@code health}, unless that is absent or only a host's excess, and {@code portCause} is not NONE. */
    static @Nullable FlowHealth addPortCause(@Nullable FlowHealth health, Cause portCause) {
        return portCause != Cause.NONE && (health == null || health.getCause() == Cause.METER_EXCEEDED)
                ? createHealth(Level.DEGRADED, portCause)
                : health;
    }

    public void addEndpoints(Findings.Builder target, boolean isSilent) {
        target.addAllDownEndpoints(downEndpoints)
                .addAllDisconnectedEndpoints(disconnectedEndpoints)
                .addAllEndpoints(findingsByEndpoint.values());
        if (isSilent) {
            target.addAllDisconnectedEndpoints(downEndpoints);
        }
    }
}
