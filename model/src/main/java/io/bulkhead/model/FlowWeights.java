package io.bulkhead.model;

import io.bulkhead.model.match.PacketMatches;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * As how many ordinary flows a stored flow counts against the {@link FlowLimits}. Its names and its own routes take memory in every
 * process, and its classifiers in the domain in which it starts.
 */
public final class FlowWeights {
    /** What a put adds to the weight of all flows, and of those that start at each source. */
    public record Charge(int weight, List<SourceCharge> sources) {}

    public record SourceCharge(EndpointEntry source, int regionWeight, int domainWeight) {}

    /** A point is about two bytes of a domain's live heap. A flow's budget has room for this many, so they are rounded down. */
    private static final int POINTS_PER_FLOW = 600;

    /** Besides one point for each character. */
    private static final int POINTS_PER_NAME = 32;

    /** A stream shares no route with other flows. */
    private static final int POINTS_PER_STREAM = 600;

    private static final int POINTS_PER_CLASSIFIER = 75;

    private FlowWeights() {}

    /** Returns the weight of one stored flow in the parent, a region or a gateway. */
    public static int computeWeight(FlowSpec flow) {
        return computeDomainWeight(flow, null);
    }

    /** Returns the weight of one direction in its source domain. {@code match} is null for a plain flow. */
    public static int computeDomainWeight(FlowSpec flow, @Nullable PacketMatch match) {
        int points = countPoints(flow.getDestinationsList()) + countPoints(flow.getExcludeDomainsList());
        if (PacketMatches.isStream(flow)) {
            points += POINTS_PER_STREAM;
        }
        if (match != null) {
            points += POINTS_PER_CLASSIFIER * Math.max(0, PacketMatches.countClassifiers(match) - 1);
        }
        return 1 + points / POINTS_PER_FLOW;
    }

    /** Returns the weight of all the flows that are stored for {@code request}. */
    public static int computeRequestWeight(FlowSpec request) {
        return computeWeight(request) * Math.max(1, request.getDestinationsCount());
    }

    /**
     * Returns what a put of {@code request} adds. A flow that it drops, or replaces by one with another match, counts until
     * the switches have removed it.
     */
    public static Charge computeCharge(
            @Nullable FlowSpec stored, FlowSpec request, Function<String, EndpointEntry> endpointsById) {
        List<FlowSpec> storedFlows = stored == null ? List.of() : Receivers.listFlows(stored);
        List<SourceCharge> sources = new ArrayList<>(1);
        int totalWeight = 0;
        for (FlowSpec flow : Receivers.listFlows(request)) {
            FlowSpec modified = findModifiedFlow(storedFlows, flow);
            EndpointEntry source = endpointsById.apply(flow.getSource());
            EndpointEntry destination = endpointsById.apply(flow.getDestination());
            PacketMatch match = PacketMatches.resolve(flow, source, destination, false);
            int weight = Math.max(0, computeWeight(flow) - (modified == null ? 0 : computeWeight(modified)));
            int domainWeight = Math.max(
                    0,
                    computeDomainWeight(flow, match) - (modified == null ? 0 : computeDomainWeight(modified, match)));
            totalWeight += weight;
            if (weight + domainWeight > 0) {
                sources.add(new SourceCharge(source, weight, domainWeight));
                if (flow.getBidirectional()) {
                    sources.add(new SourceCharge(destination, weight, domainWeight));
                }
            }
        }
        return new Charge(totalWeight, sources);
    }

    private static @Nullable FlowSpec findModifiedFlow(List<FlowSpec> storedFlows, FlowSpec flow) {
        for (FlowSpec stored : storedFlows) {
            if (stored.getId().equals(flow.getId()) && PacketMatches.haveSameMatch(stored, flow)) {
                return stored;
            }
        }
        return null;
    }

    private static int countPoints(List<String> names) {
        int points = 0;
        for (int index = 0; index < names.size(); index++) {
            points += POINTS_PER_NAME + names.get(index).length();
        }
        return points;
    }
}
