package io.bulkhead.controller.parent.state;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.match.MatchIndex;
import io.bulkhead.model.match.MatchRules;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.match.Selector;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The indexes of all flows. */
public final class FlowTable {
    public final DiversityGroups groups = new DiversityGroups();
    public final StoredWeights weights = new StoredWeights();

    private final Long2ObjectMap<Flow> flowsByKey = new Long2ObjectOpenHashMap<>();
    private final Map<String, Flow> flowsById = new HashMap<>();
    private final ListMultimap<String, Flow> receiversByRequestId = ArrayListMultimap.create();
    private final MatchIndex<Flow> flowsByMatch = new MatchIndex<>();
    private final Int2ObjectMap<Set<Flow>> directionsBySource = new Int2ObjectOpenHashMap<>();
    private final Multiset<String> supersededIds = HashMultiset.create();
    private final MatchIndex<Flow> pendingDeletesByMatch = new MatchIndex<>();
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

    /**
     * Returns the later form of the receiver of {@code flow}, if a put has changed only that, and it has no result yet or waits for an
     * unavailable domain. {@code flow} forwards until the source commits that one.
     */
    public @Nullable Flow findAwaitedCounterpart(Flow flow) {
        FlowSpec spec = flow.getSpec();
        if (flow.getPaths().isEmpty() || !flow.isVisible() || !Receivers.isOmitted(spec)) {
            return null;
        }
        Flow counterpart = findById(Receivers.getCounterpartId(spec));
        return counterpart != null
                        && !counterpart.isDeleteRequested()
                        && (counterpart.getState() == FlowState.PENDING || isRefusedAsUnavailable(counterpart))
                        && PacketMatches.haveSameMatch(spec, counterpart.getSpec())
                ? counterpart
                : null;
    }

    private static boolean isRefusedAsUnavailable(Flow flow) {
        return flow.getRefusal() != null && flow.getRefusal().getReason() == RefusalReason.DOMAIN_UNAVAILABLE;
    }

    /** Returns the flows of a request's ID, tombstones too; see {@link Receivers}. */
    public List<Flow> listByRequestId(String id) {
        Flow single = flowsById.get(id);
        List<Flow> singles = single == null ? List.of() : List.of(single);
        return receiversByRequestId.containsKey(id)
                ? ImmutableList.copyOf(Iterables.concat(receiversByRequestId.get(id), singles))
                : singles;
    }

    private void addId(Flow flow) {
        String id = flow.getSpec().getId();
        flowsById.put(id, flow);
        if (Receivers.isReceiverId(id)) {
            receiversByRequestId.put(Receivers.getRequestId(id), flow);
        }
    }

    private void removeId(Flow flow) {
        String id = flow.getSpec().getId();
        flowsById.remove(id, flow);
        receiversByRequestId.remove(Receivers.getRequestId(id), flow);
    }

    /** Returns an accepted flow, whose delete is not requested, that has some of the packets of {@code selector}. */
    public @Nullable Flow findOverlap(Selector selector, Predicate<Flow> isAccepted) {
        return flowsByMatch.findOwner(selector, isAccepted);
    }

    private static List<Selector> listSelectors(Flow direction) {
        // A new reverse direction gets its own request only later.
        FlowSpec spec = direction.owner.getSpec();
        return Selector.listSelectors(
                direction == direction.owner ? spec : PacketMatches.reverseSpec(spec),
                MatchRules.getPortGroup(direction.source));
    }

    /** Returns a live view of the directions that enter the network in {@code domain} and are not deleted yet. */
    public Set<Flow> getIngressFlows(int domain) {
        return Collections.unmodifiableSet(getDirections(domain));
    }

    /** Returns whether a switch may still forward an earlier flow with the ID of {@code flow}. */
    public boolean hasPredecessor(Flow flow) {
        return !supersededIds.isEmpty()
                && !flow.isSuperseded
                && supersededIds.contains(flow.getSpec().getId());
    }

    /** Returns whether an earlier revision of the same request has a pending delete, such as that of a receiver that it has omitted. */
    public boolean hasEarlierPendingDelete(Flow flow) {
        String requestId = Receivers.getRequestId(flow.getSpec().getId());
        return flow.isVisible()
                && receiversByRequestId.containsKey(requestId)
                && listByRequestId(requestId).stream()
                        .anyMatch(other -> other.isDeleteRequested
                                && other.state != FlowState.DELETED
                                && other.getRevision() < flow.getRevision());
    }

    /** Returns whether a switch may still forward the packets of {@code direction} for a flow that is being deleted. */
    public boolean hasPendingDeleteWithMatch(Flow direction) {
        return !pendingDeletesByMatch.isEmpty()
                && pendingDeletesByMatch.hasOwner(listSelectors(direction), flow -> true);
    }

    public int countFlows(FlowState state) {
        return stateCounts[state.getNumber()];
    }

    void notifyListeners(Flow flow) {
        changeListener.accept(flow);
    }

    void addFlow(Flow flow) {
        stateCounts[flow.state.getNumber()]++;
        weights.addFlow(flow);
        if (flow.isVisible()) {
            addId(flow);
        } else if (flow.isSuperseded) {
            supersededIds.add(flow.getSpec().getId());
        }
        for (Flow direction : flow.isInvalid ? List.<Flow>of() : flow.getDirections()) {
            flowsByKey.put(direction.key, direction);
            if (flow.state != FlowState.DELETED) {
                getDirections(direction.source.getDomain()).add(direction);
            }
            // A flow the other way on the same port would overlap the replies, so that match is taken too.
            if (!flow.isDeleteRequested) {
                flowsByMatch.addOwner(listSelectors(direction), flow);
            } else if (flow.state != FlowState.DELETED) {
                pendingDeletesByMatch.addOwner(listSelectors(direction), flow);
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
            List<Selector> selectors = listSelectors(direction);
            if (flowsByMatch.removeOwner(selectors, flow)) {
                pendingDeletesByMatch.addOwner(selectors, flow);
            }
        }
    }

    void releaseId(Flow flow) {
        flow.isSuperseded = true;
        removeId(flow);
        supersededIds.add(flow.getSpec().getId());
    }

    /** Leaves only what a tombstone needs. */
    void removeDirections(Flow flow) {
        weights.removeFlow(flow);
        for (Flow direction : flow.getDirections()) {
            pendingDeletesByMatch.removeOwner(listSelectors(direction), flow);
            getDirections(direction.source.getDomain()).remove(direction);
        }
        if (flow.reverse != null) {
            flowsByKey.remove(flow.reverse.key);
            flow.reverse = null;
        }
    }

    void removeFlow(Flow flow) {
        flow.isPurged = true;
        flowsByKey.remove(flow.key);
        removeId(flow);
        stateCounts[flow.state.getNumber()]--;
        if (flow.isSuperseded) {
            supersededIds.remove(flow.getSpec().getId());
        }
    }

    private Set<Flow> getDirections(int sourceDomain) {
        return directionsBySource.computeIfAbsent(sourceDomain, unused -> new ObjectLinkedOpenHashSet<>());
    }
}
