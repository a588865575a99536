package io.bulkhead.gateway.resource;

import com.google.common.base.Strings;
import io.bulkhead.gateway.parent.FlowHealths;
import io.bulkhead.gateway.parent.InventoryIndex;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Measurement;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.PathRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code Flow} schema. */
record FlowView(
        String id,
        long revision,
        FlowSpec spec,
        FlowState state,
        boolean deleteRequested,
        @Nullable RefusalReason reason,
        @Nullable String detail,
        boolean forwarding,
        FlowHealth.Level health,
        @Nullable String healthCause,
        @Nullable String healthDetail,
        int maxQueueDelayMs,
        int measuredLossPpm,
        @Nullable Integer measuredLatencyUs,
        @Nullable Integer latencyErrorUs,
        List<String> sharedSrlgs,
        List<String> confirmedBy,
        List<Path> paths,
        List<Receiver> receivers,
        long changedAtMs) {

    record Receiver(
            String destination,
            FlowState state,
            @Nullable RefusalReason reason,
            @Nullable String detail,
            boolean forwarding,
            FlowHealth.Level health,
            @Nullable String healthCause,
            @Nullable String healthDetail,
            int measuredLossPpm,
            @Nullable Integer measuredLatencyUs,
            List<String> sharedSrlgs,
            List<Path> paths) {
        Receiver(String destination, FlowView flow) {
            this(
                    destination,
                    flow.state,
                    flow.reason,
                    flow.detail,
                    flow.forwarding,
                    flow.health,
                    flow.healthCause,
                    flow.healthDetail,
                    flow.measuredLossPpm,
                    flow.measuredLatencyUs,
                    flow.sharedSrlgs,
                    flow.paths);
        }
    }

    record Path(String role, List<String> domains, List<String> boundaryLinks, int latencyUs) {
        /** {@code index} is the path's position among its flow's, of which the first is active. */
        static String getRole(int index, boolean isDuplicated) {
            return index == 0 || isDuplicated ? "active" : "standby";
        }

        static List<Path> listPaths(FlowSpec spec, List<PathRecord> records, InventoryIndex inventory) {
            List<Path> paths = new ArrayList<>(records.size());
            for (PathRecord path : records) {
                paths.add(create(
                        inventory,
                        inventory.getEndpointDomainId(spec.getSource()),
                        getRole(
                                paths.size(),
                                PathRecords.getPolicy(records, spec).getIsDuplicated()),
                        path.getRoute().getLinksList(),
                        path.getLatencyUs()));
            }
            return paths;
        }

        static Path create(
                InventoryIndex inventory, String sourceDomainId, String role, List<Integer> links, int latencyUs) {
            return new Path(
                    role, inventory.listDomainIds(sourceDomainId, links), inventory.listLinkIds(links), latencyUs);
        }
    }

    static FlowView create(FlowRecord flow, InventoryIndex inventory) {
        FlowSpec spec = flow.getSpec();
        RefusalReason reason = findReason(flow);
        FlowHealth health = FlowHealths.computeHealth(flow);
        Measurement measurement = flow.getMeasurement();
        boolean hasLatency = measurement.getLatencyUs() > 0;
        return new FlowView(
                spec.getId(),
                flow.getRevision(),
                Receivers.toRequest(spec),
                flow.getState(),
                flow.getDeleteRequested(),
                reason,
                reason == null ? null : flow.getRefusal().getDetail(),
                FlowHealths.isForwarding(health),
                health.getLevel(),
                FlowHealths.findCauseName(health),
                health.getCause() == FlowHealth.Cause.DOMAIN_QUARANTINED && flow.getReceiversCount() == 0
                        ? describeQuarantine(spec, inventory.getDomainId(health.getChild()), inventory)
                        : null,
                (int) QueueModel.getMaxDelayMs(QueueClasses.fromPriority(
                        PathRecords.getPolicy(flow.getPathsList(), spec).getPriority())),
                measurement.getLossPpm(),
                hasLatency ? measurement.getLatencyUs() : null,
                hasLatency ? measurement.getLatencyErrorUs() : null,
                listSharedSrlgs(flow, inventory),
                listConfirmingChildren(flow, inventory),
                Path.listPaths(spec, flow.getPathsList(), inventory),
                flow.getReceiversList().stream()
                        .map(receiver -> new Receiver(receiver.getSpec().getDestination(), create(receiver, inventory)))
                        .toList(),
                flow.getChangedAtMs());
    }

    private static String describeQuarantine(FlowSpec spec, String childId, InventoryIndex inventory) {
        if (inventory.listRegionIds().contains(childId)) {
            return "region " + childId
                    + " or a domain in it is quarantined; 'bulkhead domain list' names it, and 'bulkhead drain start domain ID' moves the flows that cross it";
        }
        boolean hasEndpoint = Stream.of(spec.getSource(), spec.getDestination())
                .map(inventory::getEndpointDomainId)
                .anyMatch(childId::equals);
        return "domain " + childId + " is quarantined"
                + (hasEndpoint
                        ? ", and has an endpoint of this flow"
                        : "; 'bulkhead drain start domain " + childId + "' moves the flows that cross it");
    }

    private static List<String> listSharedSrlgs(FlowRecord flow, InventoryIndex inventory) {
        return flow.getPathsCount() < 2
                ? List.of()
                : flow.getPaths(0).getSharedSrlgsList().stream()
                        .filter(flow.getPaths(1).getSharedSrlgsList()::contains)
                        .map(inventory::getSrlgId)
                        .toList();
    }

    /** Only the child with the ingress switch can see it, so a delete rests on that child's word. */
    private static List<String> listConfirmingChildren(FlowRecord flow, InventoryIndex inventory) {
        FlowSpec spec = flow.getSpec();
        return flow.getState() != FlowState.DELETED
                ? List.of()
                : Stream.of(spec.getSource(), spec.getDestination())
                        .limit(spec.getBidirectional() ? 2 : 1)
                        .map(inventory::getEndpointDomainId)
                        .distinct()
                        .toList();
    }

    /** Returns the record of a request's {@code flowId}: {@code request} itself, that of one receiver, or null. */
    static @Nullable FlowRecord findPart(@Nullable FlowRecord request, String flowId) {
        return request == null || !Receivers.isReceiverId(flowId)
                ? request
                : request.getReceiversList().stream()
                        .filter(part -> part.getSpec().getId().equals(flowId))
                        .findFirst()
                        .orElse(null);
    }

    /** Returns null unless {@code flow} is that of one of a request's {@code destinations}. */
    static @Nullable String findReceiver(FlowSpec flow) {
        return flow.getDestinationsCount() == 0 ? null : Strings.emptyToNull(flow.getDestination());
    }

    static @Nullable RefusalReason findReason(FlowRecord flow) {
        return flow.getState() == FlowState.REFUSED ? flow.getRefusal().getReason() : null;
    }
}
