package io.bulkhead.controller.uplink;

import com.google.common.collect.Multimaps;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.match.MatchRules;
import io.bulkhead.protocol.ChildBoundary;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.HelloOrBuilder;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.routing.BoundaryFilter;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps new flows from the endpoints that a child and its parent know differently, as they do between the steps of a change of the
 * network. Such a flow would deliver nothing, or to another host, and both groups would then refuse to change the endpoint. The
 * parent repeats the flow in the session that follows either group's change.
 */
final class EndpointFilter {
    private static final Logger LOGGER = LoggerFactory.getLogger(EndpointFilter.class);

    /** The Welcome's boundary, with only the endpoints that have the same addresses in both groups. */
    final ChildBoundary boundary;

    private final Set<String> disputedIds = new TreeSet<>();

    /** They share a port only in the child, so the parent has not checked their streams against each other. */
    private final Set<String> disputedStreamSourceIds = new TreeSet<>();

    private final Set<Long> existingFlowKeys = new HashSet<>();

    EndpointFilter(List<EndpointEntry> ownEndpoints, ChildBoundary welcomed) {
        Map<Integer, ChildBoundary.Endpoint> agreed = new HashMap<>();
        welcomed.getEndpointsList().forEach(endpoint -> agreed.put(endpoint.getNumber(), endpoint));
        ChildBoundary.Builder filtered = welcomed.toBuilder().clearEndpoints();
        for (EndpointEntry own : ownEndpoints) {
            ChildBoundary.Endpoint endpoint = agreed.get(own.getNumber());
            if (endpoint != null && endpoint.getAddressHash() == BoundaryFilter.hashAddresses(own)) {
                filtered.addEndpoints(endpoint);
            } else {
                agreed.remove(own.getNumber());
                disputedIds.add(own.getId());
            }
        }
        boundary = filtered.build();
        for (Collection<EndpointEntry> onePort :
                Multimaps.index(ownEndpoints, MatchRules::getPortGroup).asMap().values()) {
            long parentPortCount = onePort.stream()
                    .map(own -> agreed.get(own.getNumber()))
                    .filter(endpoint -> endpoint != null)
                    .map(ChildBoundary.Endpoint::getPortGroup)
                    .distinct()
                    .count();
            if (parentPortCount > 1) {
                onePort.forEach(own -> disputedStreamSourceIds.add(own.getId()));
            }
        }
        if (hasDispute()) {
            LOGGER.warn(
                    "The parent's network differs. Until 'network apply' completes, endpoints {} get no new flow, and {} no new stream",
                    disputedIds,
                    disputedStreamSourceIds);
        }
    }

    private boolean hasDispute() {
        return !disputedIds.isEmpty() || !disputedStreamSourceIds.isEmpty();
    }

    void recordHello(HelloOrBuilder hello) {
        if (hasDispute()) {
            hello.getReport().getIngressesList().forEach(status -> existingFlowKeys.add(status.getFlowKey()));
        }
    }

    Commands filterCommands(Commands commands) {
        if (!hasDispute()) {
            return commands;
        }
        commands.getAssignmentsList()
                .forEach(assignment ->
                        existingFlowKeys.add(assignment.getRequest().getFlowKey()));
        return commands.toBuilder()
                .clearIngresses()
                .addAllIngresses(commands.getIngressesList().stream()
                        .filter(this::isAdmitted)
                        .toList())
                .build();
    }

    private boolean isAdmitted(Ingress ingress) {
        FlowSpec spec = ingress.getSpec();
        boolean isDisputed = disputedIds.contains(spec.getSource())
                || disputedIds.contains(spec.getDestination())
                || (spec.hasEthernet() && disputedStreamSourceIds.contains(spec.getSource()));
        return !isDisputed || existingFlowKeys.contains(ingress.getFlowKey());
    }
}
