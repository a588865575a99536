package io.bulkhead.controller.parent.state;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.IpProtocol;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The indexes of all flows. */
public final class FlowTable {
    /** The packets that a flow selects. */
    public record Match(int source, int destination, IpProtocol protocol, int port) {
        public Match(EndpointEntry source, EndpointEntry destination, FlowSpec spec) {
            this(source.getNumber(), destination.getNumber(), spec.getProtocol(), spec.getPort());
        }

        Match(Flow flow) {
            this(flow.source, flow.destination, flow.getSpec());
        }
    }

    public final DiversityGroups groups = new DiversityGroups();

    private final Long2ObjectMap<Flow> flowsByKey = new Long2ObjectOpenHashMap<>();
    private final Map<String, Flow> flowsById = new HashMap<>();
    private final Map<Match, Flow> flowsByMatch = new HashMap<>();
    private final Int2ObjectMap<Set<Flow>> directionsBySource = new Int2ObjectOpenHashMap<>();
    private final Int2IntOpenHashMap directionCountsByEndpoint = new Int2IntOpenHashMap();
    private final Multiset<String> supersededIds = HashMultiset.create();
    private final SetMultimap<Match, Flow> pendingDeletesByMatch = HashMultimap.create();
    private final int[] stateCounts = new int[FlowState.values().length];
    private Consumer<Flow> changeListener = flow -> {};

    /** What the heaps hold. That of the unit's heap is assumed until a gateway has named it. */
    private int maxFlowCount = FlowLimits.PARENT.computeMaxFlowCount(4L << 30);

    public int getMaxFlowCount() {
        return maxFlowCount;
    }

    public void setMaxFlowCount(int maxFlowCount) {
        this.maxFlowCount = maxFlowCount;
    }

    /** {@code listener} hears of each flow that is about to be reconciled or logged. */
    public void addChangeListener(Consumer<Flow> listener) {
        changeListener = changeListener.andThen(listener);
    }

    public @Nullable Flow findByKey(long key) {
        return flowsByKey.get(key);
    }

    /** Returns tombstones too. */
    public @Nullable Flow findById(String id) {
        return flowsById.get(id);
    }

    public @Nullable Flow findByMatch(Match match) {
        return flowsByMatch.get(match);
    }

    /** Returns a live view of the directions that enter the network in {@code domain} and are not deleted yet. */
    public Set<Flow> getIngressFlows(int domain) {
        return Collections.unmodifiableSet(getDirections(domain));
    }

    /** Counts those of {@link #getIngressFlows} that start at {@code source}. */
    public int countIngressFlows(EndpointEntry source) {
        return directionCountsByEndpoint.get(source.getNumber());
    }

    /** Returns whether a switch may still forward an earlier flow with the ID of {@code flow}. */
    public boolean hasPredecessor(Flow flow) {
        return !supersededIds.isEmpty()
                && !flow.isSuperseded
                && supersededIds.contains(flow.getSpec().getId());
    }

    /** Returns whether a switch may still forward the packets of {@code direction} for a flow that is being deleted. */
    public boolean hasPendingDeleteWithMatch(Flow direction) {
        return pendingDeletesByMatch.containsKey(new Match(direction));
    }

    public int countFlows(FlowState state) {
        return stateCounts[state.getNumber()];
    }

    void notifyListeners(Flow flow) {
        changeListener.accept(flow);
    }

    void addFlow(Flow flow) {
        stateCounts[flow.state.getNumber()]++;
        if (flow.isVisible()) {
            flowsById.put(flow.getSpec().getId(), flow);
        } else if (flow.isSuperseded) {
            supersededIds.add(flow.getSpec().getId());
        }
        for (Flow direction : flow.getDirections()) {
            flowsByKey.put(direction.key, direction);
            if (flow.state != FlowState.DELETED) {
                getDirections(direction.source.getDomain()).add(direction);
                directionCountsByEndpoint.addTo(direction.source.getNumber(), 1);
            }
            // A flow the other way on the same port would overlap the replies, so that match is taken too.
            if (!flow.isDeleteRequested) {
                flowsByMatch.put(new Match(direction), flow);
            } else if (flow.state != FlowState.DELETED) {
                pendingDeletesByMatch.put(new Match(direction), flow);
            }
        }
    }

    void setState(Flow flow, FlowState state) {
        stateCounts[flow.state.getNumber()]--;
        stateCounts[state.getNumber()]++;
        flow.state = state;
    }

    void releaseMatches(Flow flow) {
        for (Flow direction : flow.getDirections()) {
            Match match = new Match(direction);
            if (flowsByMatch.remove(match, flow)) {
                pendingDeletesByMatch.put(match, flow);
            }
        }
    }

    void releaseId(Flow flow) {
        flow.isSuperseded = true;
        flowsById.remove(flow.getSpec().getId());
        supersededIds.add(flow.getSpec().getId());
    }

    /** Leaves only what a tombstone needs. */
    void removeDirections(Flow flow) {
        for (Flow direction : flow.getDirections()) {
            pendingDeletesByMatch.remove(new Match(direction), flow);
            if (getDirections(direction.source.getDomain()).remove(direction)) {
                directionCountsByEndpoint.addTo(direction.source.getNumber(), -1);
            }
        }
        if (flow.reverse != null) {
            flowsByKey.remove(flow.reverse.key);
            flow.reverse = null;
        }
    }

    void removeFlow(Flow flow) {
        flow.isPurged = true;
        flowsByKey.remove(flow.key);
        flowsById.remove(flow.getSpec().getId(), flow);
        stateCounts[flow.state.getNumber()]--;
        if (flow.isSuperseded) {
            supersededIds.remove(flow.getSpec().getId());
        }
    }

    private Set<Flow> getDirections(int sourceDomain) {
        return directionsBySource.computeIfAbsent(sourceDomain, unused -> new ObjectLinkedOpenHashSet<>());
    }
}
