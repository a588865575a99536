package io.bulkhead.controller.parent.contingency;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.PlannedCommits;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.Activate;
import io.bulkhead.protocol.ActivationRecord;
import io.bulkhead.protocol.PlanEntryRecord;
import io.bulkhead.protocol.Ready;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two-phase commit of a plan's triggered entries. Activate has the domains admit, log and program the new hops. Go then
 * commits each entry whose own domains are Ready, unless it is contested. Flows learn of it only afterwards, in {@link #settle}.
 */
final class Activation {
    private static final Logger LOG = LoggerFactory.getLogger(Activation.class);
    private static final long WAVE_INTERVAL_NS = 25 * Timing.MS;

    /** A probe may precede a hop. */
    private static final long PROBE_INTERVAL_NS = 60 * Timing.MS;

    private static final int SETTLED_PER_STEP = 16_384;

    final Plan plan;
    private final ParentContext parent;
    private final Admission admission;
    private final long startNs;
    private final BitSet awaitedDomains = new BitSet();

    /** Admitted, and neither committed nor given up yet. */
    private final BitSet waitingSlots;

    private final BitSet committedSlots = new BitSet();
    private final BitSet unpublishedRefusals;

    // The new routes of Admission.probedSlots.
    private final Object2LongMap<Route> probeNonces = new Object2LongOpenHashMap<>();
    private final Long2ObjectMap<Route> unprovenRoutes = new Long2ObjectOpenHashMap<>();

    private boolean isLogged;
    private int readyCount;
    private int committedCount;

    /** The present time, until half of the domains are Ready. */
    private long majorityReadyNs;

    /** The present time, while at least half of all children owe their Ready. */
    private long minorityAwaitedNs;

    private long nextProbeNs = Long.MIN_VALUE;
    private long nextWaveNs = Long.MAX_VALUE;

    Activation(ParentContext parent, Admission admission, long nowNs) {
        this.parent = parent;
        this.admission = admission;
        plan = admission.plan;
        startNs = nowNs;
        minorityAwaitedNs = nowNs;
        waitingSlots = (BitSet) admission.admittedSlots.clone();
        unpublishedRefusals = (BitSet) admission.refusedSlots.clone();
        ByteString slots = ByteString.copyFrom(waitingSlots.toByteArray());
        ByteString degradedSlots = ByteString.copyFrom(admission.degradedSlots.toByteArray());
        ByteString unverifiedSlots = ByteString.copyFrom(admission.unverifiedSlots.toByteArray());
        long tightKbps = admission.contention.endAdmission();
        for (int domain = 0; domain < admission.activates.length; domain++) {
            Activate.Builder activate = admission.activates[domain];
            if (activate.getRouteLabelsCount() > 0 || plan.slotsByDomain[domain].intersects(waitingSlots)) {
                plan.overlay
                        .getOutbox(domain)
                        .setActivate(activate.setSlots(slots)
                                .setDegradedSlots(degradedSlots)
                                .setUnverifiedSlots(unverifiedSlots)
                                .setTightKbps(tightKbps));
                awaitedDomains.set(domain);
            }
        }
        for (BrokenRoute route : admission.shutRoutes) {
            Session source = parent.children().findSession(parent.topology().getFromDomain(route.links[0]));
            if (source != null) {
                source.getOutbox().addFailedRoutes(route.label);
            }
        }
        parent.batch()
                .put(
                        LogBatch.ACTIVATION_TABLE,
                        plan.id,
                        ActivationRecord.newBuilder().setSlots(slots).build());
        parent.batch().runAfterCommit(() -> isLogged = true);
    }

    /** Restores the commits that an earlier controller may have sent, and deletes its plans, which are only a cache. */
    static void restoreCommits(ParentContext parent, PlannedCommits commits, StoreContents store) {
        Map<Long, BitSet> slotsByPlan = new HashMap<>();
        store.getTable(LogBatch.ACTIVATION_TABLE).forEach((planId, value) -> {
            slotsByPlan.put(
                    planId,
                    BitSet.valueOf(LogBatch.parseValue(ActivationRecord.parser(), value)
                            .getSlots()
                            .toByteArray()));
            parent.batch().delete(LogBatch.ACTIVATION_TABLE, planId);
        });
        store.getTable(LogBatch.PLAN_ENTRY_TABLE).forEach((key, value) -> {
            parent.batch().delete(LogBatch.PLAN_ENTRY_TABLE, key);
            PlanEntryRecord record = slotsByPlan.isEmpty()
                    ? PlanEntryRecord.getDefaultInstance()
                    : LogBatch.parseValue(PlanEntryRecord.parser(), value);
            BitSet slots = slotsByPlan.get(record.getPlan());
            Flow flow = slots != null && slots.get(record.getSlot())
                    ? parent.flows().findByKey(record.getFlowKey())
                    : null;
            if (flow != null && flow.getEpoch() + 1 == record.getEpoch() && flow.getState() != FlowState.DELETED) {
                commits.restoreCommit(flow, record.getRevision(), record.getPathsList(), parent.getTimeNs());
            }
        });
    }

    /** A domain's word counts only for the entries that have a hold in it. */
    void onReady(int domain, Ready ready, long nowNs) {
        if (!awaitedDomains.get(domain)) {
            return;
        }
        chargeDelay(domain, nowNs);
        readyCount++;
        awaitedDomains.clear(domain);
        // Each wave of Go costs every ingress switch a batch, so it waits for further domains.
        nextWaveNs = awaitedDomains.isEmpty() ? nowNs : nowNs + WAVE_INTERVAL_NS;
        BitSet slots = intersect(plan.slotsByDomain[domain], waitingSlots);
        BitSet rejectedSlots = (BitSet) slots.clone();
        rejectedSlots.andNot(BitSet.valueOf(ready.getAdmittedSlots().asReadOnlyByteBuffer()));
        waitingSlots.andNot(rejectedSlots);
        for (int index = 0; index < Math.min(ready.getTightSlotsCount(), ready.getFreeKbpsCount()); index++) {
            int slot = ready.getTightSlots(index);
            if (slot >= 0 && slots.get(slot)) {
                slots.clear(slot);
                admission.contention.addFreeBandwidth(slot, ready.getFreeKbps(index));
            }
        }
        if (ready.hasOtherFreeKbps()) {
            admission.contention.setOtherFreeBandwidth(domain, ready.getOtherFreeKbps());
        }
        Set<Integer> unusableSlots = new HashSet<>(ready.getUnusableSlotsList());
        rejectedSlots.stream()
                // An empty Ready stands for a domain that has confirmed nothing.
                .filter(slot -> !admission.isWholeRisk() || !ready.hasOtherFreeKbps() || unusableSlots.contains(slot))
                .forEach(slot -> admission.contention.addUnresolved(plan.getEntry(slot), domain));
    }

    /** A transit domain sees the nonce too, but cannot vouch for the rest of the route. */
    void onProbeReceived(int domain, long nonce, long nowNs) {
        Route route = unprovenRoutes.get(nonce);
        if (route != null && route.domains[route.links.length] == domain) {
            unprovenRoutes.remove(nonce);
            nextWaveNs = Math.min(
                    nextWaveNs,
                    nowNs + (unprovenRoutes.isEmpty() && awaitedDomains.isEmpty() ? 0 : WAVE_INTERVAL_NS / 2));
        }
    }

    /** Sends the Go that is due, and returns false once no more will follow. */
    boolean advanceCommit(PlannedCommits commits, long nowNs) {
        if (hasDueRefusals()) {
            unpublishedRefusals.stream()
                    .mapToObj(plan::getEntry)
                    .filter(Entry::isCurrent)
                    .forEach(entry -> entry.sides.forEach(side -> commits.refuseFlow(
                            side.direction, side.brokenPaths, Objects.requireNonNull(entry.refusal), nowNs)));
            unpublishedRefusals.clear();
        }
        if (2 * awaitedDomains.cardinality() >= plan.slotsByDomain.length) {
            minorityAwaitedNs = nowNs;
        }
        // The congestion is that of the start, and may have ended since.
        long deadlineNs = parent.getSettings().deadlineNs();
        boolean isOverdue =
                nowNs - startNs > deadlineNs / 3 + parent.deadlines().getRunningCongestionNs()
                        || nowNs - minorityAwaitedNs > deadlineNs;
        if (isOverdue) {
            // Each of them is late by the time since most were Ready.
            long majorityNs = readyCount < awaitedDomains.cardinality() ? nowNs : majorityReadyNs;
            for (int domain : awaitedDomains.stream().toArray()) {
                onReady(domain, Ready.getDefaultInstance(), nowNs);
                parent.children().getChild(domain).setActivationDelay(nowNs - majorityNs, nowNs);
            }
        }
        // By the time that half of the domains are Ready, nearly all have sent their hops to the switches.
        if (readyCount >= awaitedDomains.cardinality() && nowNs >= nextProbeNs) {
            nextProbeNs = nowNs + PROBE_INTERVAL_NS;
            intersect(waitingSlots, admission.probedSlots).stream()
                    .forEach(slot -> probeRoutes(plan.getEntry(slot), nowNs));
        }
        if (isLogged && (nowNs >= nextWaveNs || isOverdue)) {
            nextWaveNs = Long.MAX_VALUE;
            sendWave();
        }
        return !waitingSlots.isEmpty() && !isOverdue;
    }

    /** A planned refusal holds only if the whole risk has failed. */
    boolean hasDueRefusals() {
        return plan.overlay.isWhollyFailed() && !unpublishedRefusals.isEmpty();
    }

    /** Only activated hops pass these probes. */
    private void probeRoutes(Entry entry, long nowNs) {
        for (Route route : entry.newRoutes) {
            boolean isNew = !probeNonces.containsKey(route);
            if (isNew) {
                probeNonces.put(route, route.createNonce(parent.environment().getRandom()));
                unprovenRoutes.put(probeNonces.getLong(route), route);
            }
            Session source = parent.children().findSession(route.getSourceDomain());
            if (source != null && !isProven(route) && (isNew || route.getProbedNs() < nowNs)) {
                source.getOutbox()
                        .addProbes(route.issueProbe(probeNonces.getLong(route), nowNs).toBuilder()
                                .setIsDormant(false));
            }
        }
    }

    private boolean isProven(Route route) {
        return probeNonces.containsKey(route) && !unprovenRoutes.containsKey(probeNonces.getLong(route));
    }

    private void sendWave() {
        BitSet readySlots = (BitSet) waitingSlots.clone();
        awaitedDomains.stream().forEach(domain -> readySlots.andNot(plan.slotsByDomain[domain]));
        intersect(readySlots, admission.probedSlots).stream()
                .filter(slot -> !Arrays.stream(plan.getEntry(slot).newRoutes).allMatch(this::isProven))
                .forEach(readySlots::clear);
        if (!awaitedDomains.isEmpty()) {
            // A domain may yet reject a more urgent entry.
            readySlots.andNot(admission.contention.tightSlots);
        }
        waitingSlots.andNot(readySlots);
        readySlots.andNot(admission.placeholderSlots);
        readySlots.andNot(admission.contention.findContestedSlots(readySlots));
        committedSlots.or(readySlots);
        LOG.info(
                "Go for {} entries, {} ms after Activate; {} wait",
                readySlots.cardinality(),
                (parent.getTimeNs() - startNs) / Timing.MS,
                waitingSlots.cardinality());
        committedCount += readySlots.cardinality()
                + intersect(readySlots, admission.bidirectionalSlots).cardinality();
        ByteString slots = ByteString.copyFrom(readySlots.toByteArray());
        for (int domain = 0; domain < plan.slotsByDomain.length; domain++) {
            if (plan.slotsByDomain[domain].intersects(readySlots)) {
                plan.overlay.getOutbox(domain).setGoSlots(slots);
            }
        }
    }

    private static BitSet intersect(BitSet first, BitSet second) {
        BitSet intersection = (BitSet) first.clone();
        intersection.and(second);
        return intersection;
    }

    /** The time by which a domain is later than most counts toward its deadline for the flows that are negotiated next. */
    private void chargeDelay(int domain, long nowNs) {
        if (readyCount < awaitedDomains.cardinality()) {
            majorityReadyNs = nowNs;
        }
        parent.children().getChild(domain).setActivationDelay(nowNs - majorityReadyNs, nowNs);
    }

    /** Counts each direction of a flow. */
    int getCommittedCount() {
        return committedCount;
    }

    /** Hands some of the commits to the update engine, and returns whether all are done. */
    boolean settle(UpdateEngine engine, long nowNs) {
        PlannedCommits commits = engine.plannedCommits;
        for (int slot : committedSlots.stream().limit(SETTLED_PER_STEP).toArray()) {
            Entry entry = plan.getEntry(slot);
            for (Entry.Side side : entry.sides) {
                commits.recordCommit(
                        side.direction,
                        entry.revision,
                        side.brokenPaths,
                        entry.getKeptPaths(side),
                        side.newPaths,
                        nowNs);
            }
            committedSlots.clear(slot);
        }
        if (!committedSlots.isEmpty()) {
            return false;
        }
        admission.shutRoutes.forEach(
                broken -> engine.failures.failRoute(broken.route, "a reported failure activated their plan", nowNs));
        admission.triggeredSlots.stream().mapToObj(plan::getEntry).forEach(entry -> {
            // The domains have lowered these hops, so the paths must not count as working again, whatever later reports
            // say.
            entry.sides.forEach(side -> commits.releaseBrokenPaths(side.direction, side.brokenPaths, nowNs));
            for (Route route : entry.newRoutes) {
                commits.resendHops(route);
            }
            if (!admission.refusedSlots.get(entry.slot) || unpublishedRefusals.get(entry.slot)) {
                return;
            }
            if (entry.hasNewPaths) {
                commits.adoptPairRefusal(entry.flow, entry.sides.get(0).newPaths, nowNs);
            } else {
                commits.adoptRefusal(entry.flow, plan.demands.findProof(entry));
            }
        });
        plan.brokenRoutes.keySet().forEach(commits::resendHops);
        parent.batch().delete(LogBatch.ACTIVATION_TABLE, plan.id);
        return true;
    }
}
