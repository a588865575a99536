package io.bulkhead.controller.domain.state;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.RuleId;
import io.bulkhead.openflow.SwitchCapacity;
import io.bulkhead.openflow.SwitchCapacity.RejectedRule;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;

/** The entries and meters that the switches have left for new paths, and the hops that the heap has left. */
public final class SwitchResources {
    /** How long a rejection stays in the alarm, and delays the next attempt of its flow. */
    public static final long REJECTION_TIMEOUT_NS = 10_000_000_000L;

    /** Contingency plans leave this many entries of each kind to real flows. */
    private static final int PLAN_HEADROOM_COUNT = 256;

    public enum Kind {
        INGRESS_ENTRIES("ingress entries", SwitchCapacity::freeIngressEntryCount),
        HOPS("hop entries", SwitchCapacity::freeHopCount),
        SEGMENTS("segment entries", SwitchCapacity::freeSegmentCount),
        METERS("meters", SwitchCapacity::freeMeterCount);

        private final String description;

        @SuppressWarnings("ImmutableEnumChecker") // The accessors have no state.
        private final ToIntFunction<SwitchCapacity> accessor;

        Kind(String description, ToIntFunction<SwitchCapacity> accessor) {
            this.description = description;
            this.accessor = accessor;
        }
    }

    public record Resource(int switchNumber, Kind kind) {}

    private record Rejection(String error, long timeNs) {}

    private final Environment environment;

    /** Only the switches whose capacity is not {@link SwitchCapacity#UNLIMITED}. */
    private final Int2ObjectMap<SwitchCapacity> capacities = new Int2ObjectOpenHashMap<>();

    /** By switch: the latest error whose cause was not a lack of capacity. */
    private final Int2ObjectMap<Rejection> rejections = new Int2ObjectOpenHashMap<>();

    /** By flow key: one element for each ingress entry or meter that the flow's hold will need. */
    private final Long2ObjectMap<List<Resource>> holds = new Long2ObjectOpenHashMap<>();

    private final Object2IntOpenHashMap<Resource> heldCounts = new Object2IntOpenHashMap<>();
    private IntFunction<Collection<IngressFlow>> flowsBySwitch = switchNumber -> List.of();
    private int hopCount;

    SwitchResources(Environment environment) {
        this.environment = environment;
    }

    public void setFlowSource(IntFunction<Collection<IngressFlow>> flowSource) {
        flowsBySwitch = flowSource;
    }

    public void setCapacity(int switchNumber, SwitchCapacity capacity) {
        if (capacity.equals(SwitchCapacity.UNLIMITED)) {
            capacities.remove(switchNumber);
        } else {
            capacities.put(switchNumber, capacity);
        }
        for (RejectedRule rule : capacity.rejectedRules()) {
            if (!rule.isFull()) {
                rejections.put(switchNumber, new Rejection(rule.error(), environment.getTimeNs()));
            }
        }
    }

    public SwitchCapacity getCapacity(int switchNumber) {
        return capacities.getOrDefault(switchNumber, SwitchCapacity.UNLIMITED);
    }

    public boolean areAllUnlimited() {
        return capacities.isEmpty() && hasHeapForHops(PLAN_HEADROOM_COUNT);
    }

    /** Includes the dormant hops of contingency plans. */
    public int getHopCount() {
        return hopCount;
    }

    public void changeHopCount(int change) {
        hopCount += change;
    }

    public boolean hasHeapForHops(int count) {
        long heapBytes = environment.getMaxHeapBytes();
        return heapBytes == 0 || hopCount + count <= FlowLimits.DOMAIN_HOPS.computeMaxFlowCount(heapBytes);
    }

    /** The entries and the meter of a flow that has lost its paths stay reserved, so that no new flow preempts it. */
    public boolean isAvailable(Resource resource, int count) {
        if (resource.kind == Kind.HOPS && !hasHeapForHops(count)) {
            return false;
        }
        SwitchCapacity capacity = getCapacity(resource.switchNumber);
        // Whatever the cause of a rejection, the next search would find the same leg.
        if (resource.kind == Kind.SEGMENTS
                && capacity.rejectedRules().stream().anyMatch(rule -> rule.id() instanceof RuleId.SegmentId)) {
            return false;
        }
        int freeCount = resource.kind.accessor.applyAsInt(capacity);
        if (freeCount == SwitchCapacity.MAX_COUNT) {
            return true;
        }
        int spareCount = freeCount - heldCounts.getInt(resource) - count;
        Collection<IngressFlow> flows = flowsBySwitch.apply(resource.switchNumber);
        boolean isUsedByFlows = resource.kind == Kind.INGRESS_ENTRIES || resource.kind == Kind.METERS;
        if (isUsedByFlows && spareCount >= 0 && spareCount < 2 * flows.size()) {
            int maxCount = resource.kind == Kind.METERS ? 1 : 2;
            for (IngressFlow flow : flows) {
                spareCount -=
                        Math.max(0, Math.min(flow.getReservedEntryCount(), maxCount) - flow.programmedPaths.size());
            }
        }
        return spareCount >= 0;
    }

    public void addHold(long flowKey, List<Resource> resources) {
        holds.put(flowKey, resources);
        resources.forEach(resource -> heldCounts.addTo(resource, 1));
    }

    public void releaseHold(long flowKey) {
        List<Resource> resources = holds.remove(flowKey);
        if (resources != null) {
            resources.forEach(resource -> heldCounts.addTo(resource, -1));
        }
    }

    /** Returns the details of a switch's alarm, which name no element. */
    public List<String> listProblems(int switchNumber) {
        SwitchCapacity capacity = getCapacity(switchNumber);
        List<String> problems = new ArrayList<>();
        for (Kind kind : Kind.values()) {
            if (kind.accessor.applyAsInt(capacity) == 0) {
                problems.add("has no free " + kind.description);
            }
        }
        Rejection rejection = rejections.get(switchNumber);
        if (rejection != null && environment.getTimeNs() - rejection.timeNs < REJECTION_TIMEOUT_NS) {
            problems.add(DataPlane.Listener.REJECTED_CHANGE + rejection.error);
        } else if (!capacity.rejectedRules().isEmpty()) {
            problems.add(DataPlane.Listener.REJECTED_CHANGE
                    + capacity.rejectedRules().get(0).error());
        }
        return problems;
    }

    public boolean hasRoomForPlans(int switchNumber) {
        return hasHeapForHops(PLAN_HEADROOM_COUNT)
                && Arrays.stream(Kind.values())
                        .allMatch(kind -> kind.accessor.applyAsInt(getCapacity(switchNumber)) >= PLAN_HEADROOM_COUNT);
    }
}
