package io.bulkhead.model;

import io.bulkhead.model.match.PacketMatches;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/**
 * A request with {@code destinations} is stored as one ordinary flow for each receiver, with the ID "ID/RECEIVER" and that
 * {@code destination}. So each has its own paths, state and health. They have only their revision and their ingress entry in common.
 */
public final class Receivers {
    /** With two paths each, their copies are one list of actions at the ingress switch. */
    public static final int MAX_COUNT = 16;

    /** No valid ID has it. */
    private static final char SEPARATOR = '/';

    private Receivers() {}

    /** Adds the errors of {@code destination} and {@code destinations} that hold in every network. */
    static void checkSpec(FlowSpec request, FieldErrors errors) {
        String field = getFieldName(request);
        for (String destination : listDestinations(request)) {
            errors.runCheck(() -> FlowSpecs.validateId(field, destination));
            if (destination.equals(request.getSource())) {
                errors.addError(field, destination, "must differ from source");
            }
        }
        if (request.getDestinationsCount() == 0) {
            return;
        }
        String value = String.join("|", request.getDestinationsList());
        if (!request.getDestination().isEmpty()) {
            errors.addError("destination", request.getDestination(), "must be absent with destinations");
        }
        if (request.getDestinationsList().stream().distinct().count() > MAX_COUNT) {
            errors.addError(field, value, "must have at most " + MAX_COUNT + " entries");
        }
        if (!PacketMatches.isStream(request)) {
            errors.addError(field, value, "requires ethernet or group_ip; a unicast flow has one destination");
        }
        if (!request.getDiversityGroup().isEmpty()) {
            errors.addError("diversity_group", request.getDiversityGroup(), "must be absent with destinations");
        }
    }

    /** Returns the name of the field that has the request's receivers. */
    public static String getFieldName(FlowSpec request) {
        return request.getDestinationsCount() == 0 ? "destination" : "destinations";
    }

    public static List<String> listDestinations(FlowSpec request) {
        return request.getDestinationsCount() == 0 ? List.of(request.getDestination()) : request.getDestinationsList();
    }

    /** Returns the flows that are stored for {@code request}: itself, or one for each of its {@code destinations}. */
    public static List<FlowSpec> listFlows(FlowSpec request) {
        if (request.getDestinationsCount() == 0) {
            return List.of(request);
        }
        return request.getDestinationsList().stream()
                .map(receiver -> request.toBuilder()
                        .setId(getFlowId(request.getId(), receiver))
                        .setDestination(receiver)
                        .build())
                .toList();
    }

    /** The inverse of {@link #listFlows}. */
    public static FlowSpec toRequest(FlowSpec flow) {
        return isReceiverId(flow.getId())
                ? flow.toBuilder()
                        .setId(getRequestId(flow.getId()))
                        .clearDestination()
                        .build()
                : flow;
    }

    public static String getFlowId(String requestId, String receiver) {
        return requestId + SEPARATOR + receiver;
    }

    /** Returns {@code flowId} if it is a valid ID, or "ID/RECEIVER" of two. */
    public static String validateFlowId(String field, String flowId) {
        String requestId = FlowSpecs.validateId(field, getRequestId(flowId));
        if (isReceiverId(flowId)) {
            FlowSpecs.validateId(field, flowId.substring(requestId.length() + 1));
        }
        return flowId;
    }

    public static String getRequestId(String flowId) {
        return isReceiverId(flowId) ? flowId.substring(0, flowId.indexOf(SEPARATOR)) : flowId;
    }

    public static boolean isReceiverId(String flowId) {
        return flowId.indexOf(SEPARATOR) >= 0;
    }

    /** Returns the last request of a flow that is deleted because {@code request} has no use for it. */
    public static FlowSpec markOmitted(FlowSpec flow, FlowSpec request) {
        return flow.toBuilder()
                .clearDestinations()
                .addAllDestinations(request.getDestinationsList())
                .build();
    }

    /** Returns whether {@code flow} is a result of {@link #markOmitted}, so that its delete is not that of its request. */
    public static boolean isOmitted(FlowSpec flow) {
        return isReceiverId(flow.getId())
                ? !flow.getDestinationsList().contains(flow.getDestination())
                : flow.getDestinationsCount() > 0;
    }

    /** Returns the ID that the receiver of {@code flow} has after a change between {@code destination} and {@code destinations}. */
    public static String getCounterpartId(FlowSpec flow) {
        return isReceiverId(flow.getId()) ? getRequestId(flow.getId()) : getFlowId(flow.getId(), flow.getDestination());
    }

    /** Returns {@code PacketMatch.receiver} for a stored flow. */
    public static long getTag(FlowSpec flow) {
        return isReceiverId(flow.getId()) ? computeTag(flow.getDestination()) : 0;
    }

    /**
     * Returns the tag of the receiver for which an ingress entry has output a copy, or 0.
     *
     * @param previousTunnelId the tunnel ID that the copy's version has replaced. Without receivers, it is 0 or the first copy's version.
     */
    public static long findCopyTag(long cookie, long previousTunnelId) {
        return previousTunnelId == cookie ? 0 : previousTunnelId;
    }

    /** Returns a positive number. Switches keep it through an upgrade, so this function must not change. */
    public static long computeTag(String receiver) {
        return UUID.nameUUIDFromBytes(receiver.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits() >>> 1 | 1;
    }
}
