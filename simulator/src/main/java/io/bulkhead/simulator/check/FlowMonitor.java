package io.bulkhead.simulator.check;

import static io.bulkhead.simulator.check.Violation.Invariant.CONTAINMENT;
import static io.bulkhead.simulator.check.Violation.Invariant.FAIL_STATIC;
import static io.bulkhead.simulator.check.Violation.Invariant.WHOLE_PATH;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.Receivers;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Packet;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks FailStatic, Containment and WholePath for one match, after every table change and for every packet. */
final class FlowMonitor {

    /** Keeps the packets within the meters' bursts. */
    private static final long MIN_PACKET_INTERVAL_NS = MILLISECOND_NS;

    final FlowKey key;
    final SwitchNode ingress;
    final RequestHistory history;

    @Nullable
    Walk active;

    @Nullable
    Walk standby;

    /** The flow was installed at the last quiescence, and no request has changed it since. */
    boolean isBystander;

    /** The match had no path and no request at the last quiescence, and no request has named it since. */
    boolean isRetired;

    /** The highest priority of a requested flow that has lacked a working path since the last quiescence, or -1. */
    int maxDisconnectedPriority = -1;

    long deliveredCount;

    private final Scheduler scheduler;
    private final Fabric fabric;
    private final DecisionClocks clocks;
    private final Long2ObjectMap<PathVersion> versions = new Long2ObjectOpenHashMap<>();

    /** When two paths exchange roles, the former active one has no entry until the next table change. */
    private @Nullable Walk demoted;

    /** The paths that the ingress switch had when it lost power, until it has any again. */
    private final List<Walk> unpoweredWalks = new ArrayList<>();

    private long nextPacketNs;
    private boolean wasLastPacketDelivered;

    FlowMonitor(Scheduler scheduler, Fabric fabric, DecisionClocks clocks, FlowKey key, RequestHistory history) {
        this.clocks = clocks;
        this.scheduler = scheduler;
        this.fabric = fabric;
        this.key = key;
        this.history = history;
        ingress = fabric.getEndpointSwitch(key.source());
    }

    List<Walk> getWalks() {
        return Stream.of(active, standby).filter(Objects::nonNull).toList();
    }

    /** Returns the paths that carry the flow's packets. */
    List<Walk> listActiveWalks() {
        if (active == null) {
            return List.of();
        }
        return standby != null && standby.isDuplicate() ? List.of(active, standby) : List.of(active);
    }

    boolean dependsOn(SwitchNode node) {
        return ingress.equals(node)
                || (active != null && active.crosses(node))
                || (standby != null && standby.crosses(node));
    }

    /** Walks the tables again after a change in {@code node}, and returns whether the flow's paths have changed. */
    boolean checkTables(SwitchNode node) {
        Walk newActive = fabric.walkTables(key, false);
        Walk newStandby = newActive == null ? null : fabric.walkTables(key, true);
        if (Objects.equals(newActive, active) && Objects.equals(newStandby, standby)) {
            return false;
        }
        scheduler.trace(() -> "tables of " + history.flowId + ": active " + newActive + ", standby " + newStandby);
        if (demoted != null && hasVersion(newStandby, demoted) && !hasVersion(newActive, demoted)) {
            getVersion(demoted).isRemoved = false;
        }
        demoted = standby != null && hasVersion(newActive, standby) && hasVersion(newStandby, standby) ? active : null;
        checkWalk(newActive);
        checkWalk(newStandby);
        checkTransition(newActive, newStandby, node);
        unpoweredWalks.clear();
        for (Walk previous : getWalks()) {
            if (!hasVersion(newActive, previous) && !hasVersion(newStandby, previous)) {
                // A standby can lack an entry for one message while it becomes active.
                getVersion(previous).isRemoved = previous.equals(active);
                if (ingress.isDown()) {
                    getVersion(previous).setOpen(false);
                    unpoweredWalks.add(previous);
                }
            }
        }
        active = newActive;
        standby = newStandby;
        getWalks().forEach(walk -> getVersion(walk).setOpen(walk.isOpen()));
        return true;
    }

    private static boolean hasVersion(@Nullable Walk walk, Walk other) {
        return walk != null && walk.version() == other.version();
    }

    private void checkWalk(@Nullable Walk walk) {
        if (walk == null) {
            return;
        }
        if (!versions.containsKey(walk.version())) {
            int index = history.getOldestLiveIndex();
            versions.put(
                    walk.version(),
                    new PathVersion(scheduler, fabric, clocks, walk, history.getMinBandwidthKbps(key, index), index));
        }
        PathVersion version = getVersion(walk);

        if (divergesInLiar(walk, version.reference)
                || (!version.reference.isComplete() && startsWith(walk.wires(), version.reference.wires()))) {
            version.reference = walk;
        }
        if (walk.hasLoop() || !startsWith(version.reference.wires(), walk.wires())) {
            throw createViolation(
                    WHOLE_PATH, walk + " loops or mixes with another version; it was " + version.reference);
        }
        if (!walk.isComplete() && !isExempt(walk)) {
            throw createViolation(WHOLE_PATH, walk + " has an ingress entry, and no failure explains its end");
        }
        if (walk.isThrottled() && !isExempt(walk)) {
            throw createViolation(WHOLE_PATH, walk + " is metered as an unused hop, and no failure explains that");
        }
        if (version.isRemoved && !isExempt(walk)) {
            throw createViolation(WHOLE_PATH, walk + " was selected again after its removal");
        }
    }

    private static boolean divergesInLiar(Walk walk, Walk reference) {
        for (int index = 0;
                index < Math.min(walk.wires().size(), reference.wires().size());
                index++) {
            Wire wire = walk.wires().get(index);
            if (!wire.equals(reference.wires().get(index))) {
                return wire.from().wasCompromised();
            }
        }
        return false;
    }

    private static boolean startsWith(List<Wire> wires, List<Wire> prefix) {
        return wires.size() >= prefix.size() && wires.subList(0, prefix.size()).equals(prefix);
    }

    private void checkTransition(@Nullable Walk newActive, @Nullable Walk newStandby, SwitchNode node) {
        if (mayBePreempted(newActive, newStandby)) {
            isBystander = false;
            return;
        }
        boolean isShut = active != null
                && active.isOpen()
                && (newActive == null || (hasVersion(newActive, active) && !newActive.isOpen()));
        if (active != null
                && isShut
                && !isUnprotected(active)
                && !getVersion(active).mayBeShutBy(node.getDomain())) {
            throw createViolation(
                    FAIL_STATIC, node + " shut the working active " + active + " with no current failure");
        }
        if (standby != null && standby.isDuplicate()) {
            checkDuplicate(standby, newActive, newStandby, node);
        }
        if (active != null && newActive == null && !isExempt(active)) {
            throw createViolation(FAIL_STATIC, "the healthy active " + active + " was removed");
        }
        isBystander &= (active == null || !isExempt(active)) && (standby == null || !isExempt(standby));
        boolean isRenamed = active != null
                && newActive != null
                && Objects.equals(newStandby, standby)
                && getVersion(active).mayBeRenamedTo(newActive);
        if (isBystander && !isRenamed) {
            throw createViolation(
                    fabric.hasCompromisedDomain() ? CONTAINMENT : FAIL_STATIC,
                    "with no request or failure, %s and %s became %s and %s"
                            .formatted(active, standby, newActive, newStandby));
        }
    }

    /** Returns whether the change only removes paths of a preemptible flow, while a more urgent flow may need them. */
    private boolean mayBePreempted(@Nullable Walk newActive, @Nullable Walk newStandby) {
        return active != null
                && history.hasSpecSince(
                        getVersion(active).oldestRequestIndex,
                        spec -> spec.getPreemptible() && spec.getPriority() < maxDisconnectedPriority)
                && (newStandby == null
                        || newStandby.equals(newActive)
                        || (standby != null && hasVersion(newActive, standby)))
                && (newActive == null
                        || (newActive.isOpen() && getWalks().stream().anyMatch(walk -> hasVersion(newActive, walk))));
    }

    /** Returns the flow's priority if it is requested and has no working path, or -1. */
    int findDisconnectedPriority() {
        FlowSpec spec = history.getLatestSpec();
        return spec != null
                        && FlowKey.listKeys(spec).contains(key)
                        && (active == null || !fabric.isWorking(active) || active.crossesCompromisedDomain())
                ? spec.getPriority()
                : -1;
    }

    /** The second copy is as safe from the controllers as the first. */
    private void checkDuplicate(Walk duplicate, @Nullable Walk newActive, @Nullable Walk newStandby, SwitchNode node) {
        boolean keepsOnlyFailedCopy = active != null
                && hasVersion(newActive, active)
                && !fabric.isWorking(active)
                && newStandby == null
                && !history.hasSpecSince(
                        getVersion(duplicate).oldestRequestIndex, spec -> !FlowSpecs.isDuplicated(spec));
        if ((newActive == null || keepsOnlyFailedCopy) && !isExempt(duplicate)) {
            throw createViolation(FAIL_STATIC, "the healthy second path " + duplicate + " was removed");
        }
        if (duplicate.isOpen()
                && newStandby != null
                && hasVersion(newStandby, duplicate)
                && !newStandby.isOpen()
                && !isUnprotected(duplicate)
                && !getVersion(duplicate).mayBeShutBy(node.getDomain())) {
            throw createViolation(FAIL_STATIC, node + " shut the working " + duplicate + " with no current failure");
        }
        if (newStandby != null
                && !newStandby.isDuplicate()
                && !hasVersion(newActive, newStandby)
                && !history.hasSpecSince(
                        getVersion(duplicate).oldestRequestIndex, spec -> !FlowSpecs.isDuplicated(spec))) {
            throw createViolation(FAIL_STATIC, "the second path " + newStandby + " carries no copy");
        }
    }

    /** Returns whether a failure or a liar on the path, or a request that withdraws the match, allows the path to break. */
    private boolean isExempt(Walk walk) {
        return getVersion(walk).hasFailed() || isUnprotected(walk);
    }

    private boolean isUnprotected(Walk walk) {
        PathVersion version = getVersion(walk);
        return version.reference.crossesCompromisedDomain()
                || history.isWithdrawnSince(key, version.oldestRequestIndex);
    }

    void recordOutages() {
        unpoweredWalks.forEach(walk -> getVersion(walk).recordOutages());
        if (active != null) {
            getVersion(active).recordOutages();
        }
        if (standby != null) {
            getVersion(standby).recordOutages();
        }
    }

    /** From now on, earlier requests exempt nothing, and a change of an installed flow's paths needs a request or a failure on them. */
    void markQuiescent(boolean isInstalled) {
        FlowSpec spec = history.getLatestSpec();
        isBystander = isInstalled;
        maxDisconnectedPriority = -1;
        isRetired = active == null && (spec == null || !FlowKey.listKeys(spec).contains(key));
        if (isInstalled) {
            getWalks().forEach(walk -> getVersion(walk).oldestRequestIndex = history.getOldestLiveIndex());
        }
    }

    boolean hasSeenVersion(long version) {
        return versions.containsKey(version);
    }

    boolean hasSeenPath() {
        return !versions.isEmpty();
    }

    boolean isDelivering() {
        return active != null && wasLastPacketDelivered;
    }

    void sendPacket() {
        List<Walk> walks = listActiveWalks();
        if (walks.isEmpty() || scheduler.getNowNs() < nextPacketNs) {
            return;
        }
        nextPacketNs = scheduler.getNowNs() + MIN_PACKET_INTERVAL_NS * (key.receiver() == 0 ? 1 : Receivers.MAX_COUNT);
        fabric.sendPacket(key, (version, wires, outcome) -> {
            Walk expected = walks.get(walks.size() == 2 && walks.get(1).version() == version ? 1 : 0);
            boolean isDelivered = outcome.equals(Packet.DELIVERED);
            if (!expected.isDuplicate()) {
                wasLastPacketDelivered = isDelivered;
            }
            Walk reference = getVersion(expected).reference;
            if (isDelivered && (wires.equals(reference.wires()) || !reference.isComplete())) {
                deliveredCount++;
            } else if (isDelivered
                    || !(isUnprotected(expected) || getVersion(expected).mayLosePackets())) {
                throw createViolation(WHOLE_PATH, "a packet of " + expected + " took " + wires + " and was " + outcome);
            }
        });
    }

    /** Returns a lower bound, because the tables do not say which revision a path implements. */
    int getBandwidthKbps(Walk walk) {
        return getVersion(walk).bandwidthKbps;
    }

    /** Returns the diversity group that the path must have been placed for, or an empty string if none or if it is exempt. */
    String getGroup(Walk walk) {
        String group = history.getGroupSince(getVersion(walk).oldestRequestIndex);
        return group.isEmpty() || isExempt(walk) ? "" : group;
    }

    void setOrphan(boolean isOrphan) {
        getWalks().forEach(walk -> getVersion(walk).setOrphan(isOrphan));
    }

    PathVersion getVersion(Walk walk) {
        return Objects.requireNonNull(versions.get(walk.version()));
    }

    private Violation createViolation(Violation.Invariant invariant, String detail) {
        return new Violation(invariant, "flow " + history.flowId + ": " + detail);
    }
}
