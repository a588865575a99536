package io.bulkhead.controller.domain.verification;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.domain.ingress.FlowPath;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.protocol.Inspection;
import io.bulkhead.protocol.InspectionReply;
import io.bulkhead.protocol.LegProperties;
import io.bulkhead.protocol.LegQuery;
import io.bulkhead.routing.InteriorGraph;
import io.bulkhead.routing.Leg;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Answers one {@link Inspection}. */
public final class LegInspector {
    private final DomainContext context;
    private final InteriorGraph graph;
    private final IngressTable flows;

    /** By directed link; computed for the first bottleneck. */
    private long @Nullable [] availableKbps;

    public LegInspector(DomainContext context, IngressTable flows) {
        this.context = context;
        this.flows = flows;
        graph = context.interior.graph;
    }

    public InspectionReply createReply(Inspection inspection) {
        InspectionReply.Builder reply = InspectionReply.newBuilder().setRequestId(inspection.getRequestId());
        for (LegQuery query : inspection.getLegsList()) {
            Leg leg = findLeg(query);
            if (leg != null && query.getIsPinned()) {
                context.holds.pinnedLegs.addLeg(leg);
            }
            reply.addLegs(leg == null ? LegProperties.getDefaultInstance() : describeLeg(leg, query));
        }
        return reply.build();
    }

    private @Nullable Leg findLeg(LegQuery query) {
        return context.holds.findLeg(query.getFirstLegId() == 0 ? query.getLegId() : query.getFirstLegId());
    }

    private LegProperties describeLeg(Leg leg, LegQuery query) {
        boolean missesRoute = query.hasExitPort() && query.getExitPort() != leg.getExitPort();
        boolean overlapsPartner = query.getPartner().getLegsList().stream()
                .map(this::findLeg)
                .anyMatch(other -> other != null && !graph.areDisjoint(leg, other, query.getPartner()));
        LegProperties.Builder properties = LegProperties.newBuilder()
                .setIsInvalid(missesRoute || overlapsPartner)
                .setIsComplete(true)
                .setLatencyUs(leg.getLatencyUs())
                .addAllSharedSrlgs(Ints.asList(graph.getSharedSrlgs(leg)));
        for (int link : leg.getLinks()) {
            long residualKbps = context.interior.router.getLedger().getResidualKbps(link);
            if (residualKbps < 0) {
                // The ID of a leg is a keyed hash, so it names no interior link.
                long id = graph.createLeg(graph.getFromSwitch(link), new int[] {link}, Leg.NO_EXIT_PORT)
                        .getId();
                properties.addOverbookingsBuilder().setId(id).setExcessKbps(-residualKbps);
                if (residualKbps < graph.getCapacityKbps(link) - graph.getToleratedKbps(link)) {
                    properties.addBottlenecksBuilder().setId(id).setAvailableKbps(getAvailableKbps(link));
                }
            }
        }
        return properties.build();
    }

    private long getAvailableKbps(int link) {
        if (availableKbps == null) {
            availableKbps = subtractLocalPaths();
        }
        return Math.max(0, availableKbps[link]);
    }

    private long[] subtractLocalPaths() {
        long[] remainingKbps = new long[2 * graph.getLinkCount()];
        Arrays.setAll(remainingKbps, graph::getToleratedKbps);
        // The parent still counts the paths that a flow is leaving.
        flows.getFlows().stream()
                .filter(flow -> flow.retiringPaths.isEmpty())
                .flatMap(flow -> flow.paths.stream())
                .filter(FlowPath::isPlacedLocally)
                .forEach(path -> Arrays.stream(path.getLeg().getLinks())
                        .forEach(link -> remainingKbps[link] -= path.bandwidthKbps));
        return remainingKbps;
    }
}
