package io.bulkhead.controller.parent.contingency;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.PlannedCommits;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ActivationRecord;
import io.bulkhead.protocol.PlanEntryRecord;
import io.bulkhead.protocol.Ready;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The two-phase commit of a plan's triggered entries. Activate has the domains admit, log and program the new hops. Go then
 * commits each entry whose own domains are Ready. Flows learn of it only afterwards, in {@link #settle}.
 */
final class Activation {
    /** Each wave of Go costs every ingress switch a batch, so a wave waits this long for further domains. */
    private static final long WAVE_INTERVAL_NS = 25 * Timing.MS;

    /** With a larger share of its entries rejected, the plan is for another failure, and would take the capacity of more urgent flows. */
    private static final int MAX_REJECTED_PERCENT = 10;

    private static final int SETTLED_PER_STEP = 16_384;

    final Plan plan;

    private final ParentContext parent;
    private final BoundaryTopology topology;
    private final EntryTable entries;
    private final Overlay overlay;
    private final Admission admission;
    private final long startNs;
    private final BitSet awaitedDomains = new BitSet();
    private final BitSet rejectedRoutes = new BitSet();

    /** Admitted, and neither committed nor rejected yet. */
    private final BitSet waitingSlots;

    private final BitSet committedSlots = new BitSet();
    private final BitSet unpublishedRefusals;
    private boolean isLogged;
    private boolean hasNewReady;
    private long lastReadyNs;
    private int readyCount;

    /** The present time, until half of the domains are Ready. */
    private long majorityReadyNs;

    private long lastWaveNs = Long.MIN_VALUE;

    Activation(ParentContext parent, Plan plan, Admission admission, long nowNs) {
        this.parent = parent;
        this.plan = plan;
        this.admission = admission;
        topology = parent.topology();
        entries = plan.entries;
        overlay = plan.overlay;
        startNs = nowNs;
        waitingSlots = (BitSet) admission.admittedSlots.clone();
        unpublishedRefusals = (BitSet) admission.refusedSlots.clone();
        admission.activates.forEach((domain, activate) -> {
            overlay.getOutbox(domain).setActivate(activate);
            awaitedDomains.set(domain);
        });
        for (int route = admission.shutRoutes.nextSetBit(0);
                route >= 0;
                route = admission.shutRoutes.nextSetBit(route + 1)) {
            Session source = parent.children()
                    .findSession(topology.getFromDomain(entries.links.getInt(entries.firstLinks.getInt(route))));
            if (source != null) {
                source.getOutbox().addFailedRoutes(entries.labels.getInt(route));
            }
        }
        parent.batch()
                .put(
                        LogBatch.ACTIVATION_TABLE,
                        plan.id,
                        ActivationRecord.newBuilder()
                                .setSlots(ByteString.copyFrom(waitingSlots.toByteArray()))
                                .build());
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

    /** A domain can reject only the routes that cross it, and the entries that start in it. */
    void onReady(int domain, Ready ready, long nowNs) {
        if (!awaitedDomains.get(domain)) {
            return;
        }
        chargeDelay(domain, nowNs);
        readyCount++;
        awaitedDomains.clear(domain);
        hasNewReady = true;
        lastReadyNs = nowNs;
        for (int index = 0; index < ready.getRejectedLabelsCount(); index++) {
            int route = entries.findRouteIndex(ready.getRejectedLabels(index));
            if (route != EntryTable.NO_ROUTE && entries.routes.get(route).findDomainIndex(domain) >= 0) {
                rejectedRoutes.set(route);
            }
        }
        for (int index = 0; index < ready.getRejectedSlotsCount(); index++) {
            int slot = ready.getRejectedSlots(index);
            if (slot >= 0 && waitingSlots.get(slot) && entries.sourceDomains.getInt(slot) == domain) {
                waitingSlots.clear(slot);
                if (entries.getEntry(slot).flow.isLocal()) {
                    // Its domain repairs it if the activation is late, which is no sign of another failure.
                    admission.candidates.clear(slot);
                }
            }
        }
    }

    /** No Ready can follow, and the domain's next session must not wait for the timeout. */
    void onSessionLost(int domain, long nowNs) {
        if (awaitedDomains.get(domain)) {
            rejectedRoutes.or(entries.findRoutes(link -> topology.getToDomain(link) == domain));
            onReady(
                    domain,
                    Ready.newBuilder()
                            .addAllRejectedSlots(waitingSlots.stream().boxed().toList())
                            .build(),
                    nowNs);
        }
    }

    /** Sends the Go that is due, and returns false once no more will follow. */
    boolean advanceCommit(PlannedCommits commits, long nowNs) {
        if (hasDueRefusals()) {
            publishRefusals(commits, nowNs);
        }
        boolean isOverdue = nowNs - startNs
                > parent.getSettings().deadlineNs() / 3 + parent.deadlines().getRunningCongestionNs();
        if (isLogged
                && hasNewReady
                && (awaitedDomains.isEmpty()
                        || isOverdue
                        || nowNs >= Math.max(lastReadyNs, lastWaveNs) + WAVE_INTERVAL_NS)) {
            hasNewReady = false;
            lastWaveNs = nowNs;
            sendWave();
        }
        if (!waitingSlots.isEmpty() && !isOverdue) {
            return true;
        }
        awaitedDomains.stream().forEach(domain -> chargeDelay(domain, nowNs));
        return false;
    }

    /** A planned refusal holds only if the whole risk has failed. */
    boolean hasDueRefusals() {
        return overlay.isWhollyFailed() && !unpublishedRefusals.isEmpty();
    }

    private void publishRefusals(PlannedCommits commits, long nowNs) {
        unpublishedRefusals.stream()
                .mapToObj(entries::getEntry)
                .filter(Entry::isCurrent)
                .forEach(entry -> commits.refuseFlow(
                        entry.flow, entry.brokenPaths, Objects.requireNonNull(entry.refusal), nowNs));
        unpublishedRefusals.clear();
    }

    private void sendWave() {
        BitSet awaitedRoutes = awaitedDomains.isEmpty()
                ? new BitSet()
                : entries.findRoutes(link -> awaitedDomains.get(topology.getToDomain(link)));
        BitSet readySlots = new BitSet(waitingSlots.length());
        for (int slot = waitingSlots.nextSetBit(0); slot >= 0; slot = waitingSlots.nextSetBit(slot + 1)) {
            if (entries.hasNewRouteIn(slot, rejectedRoutes)) {
                waitingSlots.clear(slot);
            } else if (!entries.hasNewRouteIn(slot, awaitedRoutes)
                    && !awaitedDomains.get(entries.sourceDomains.getInt(slot))) {
                readySlots.set(slot);
            }
        }
        if (committedSlots.isEmpty() && hasExcessRejections(admission.candidates)) {
            waitingSlots.and(findUnaffectedSlots());
            readySlots.and(waitingSlots);
        }
        for (int slot = readySlots.nextSetBit(0); slot >= 0; slot = readySlots.nextSetBit(slot + 1)) {
            overlay.getOutbox(entries.sourceDomains.getInt(slot)).addGoSlots(slot);
        }
        waitingSlots.andNot(readySlots);
        committedSlots.or(readySlots);
    }

    private boolean hasExcessRejections(BitSet slots) {
        BitSet rejectedSlots = (BitSet) slots.clone();
        rejectedSlots.andNot(waitingSlots);
        return 100L * rejectedSlots.cardinality() > (long) MAX_REJECTED_PERCENT * slots.cardinality();
    }

    /** Returns the most candidates that avoid one domain and have few rejections. One domain's word must not drop those. */
    private BitSet findUnaffectedSlots() {
        BitSet largest = new BitSet();
        for (Child child : parent.children().getAll()) {
            BitSet routes = entries.findRoutes(link -> topology.getToDomain(link) == child.number);
            BitSet slots = new BitSet();
            admission.candidates.stream()
                    .filter(slot ->
                            entries.sourceDomains.getInt(slot) != child.number && !entries.hasNewRouteIn(slot, routes))
                    .forEach(slots::set);
            if (slots.cardinality() > largest.cardinality() && !hasExcessRejections(slots)) {
                largest = slots;
            }
        }
        return largest;
    }

    /** The time by which a domain is later than most counts toward its deadline for the flows that are negotiated next. */
    private void chargeDelay(int domain, long nowNs) {
        if (readyCount < awaitedDomains.cardinality()) {
            majorityReadyNs = nowNs;
        }
        parent.children().getChild(domain).setActivationDelay(nowNs - majorityReadyNs, nowNs);
    }

    int getCommittedCount() {
        return committedSlots.cardinality();
    }

    /** Hands some of the commits to the update engine, and returns whether all are done. */
    boolean settle(UpdateEngine engine, long nowNs) {
        int slot = committedSlots.nextSetBit(0);
        for (int count = 0;
                slot >= 0 && count < SETTLED_PER_STEP;
                count++, slot = committedSlots.nextSetBit(slot + 1)) {
            Entry entry = entries.getEntry(slot);

            engine.plannedCommits.recordCommit(
                    entry.flow, entry.revision, entry.brokenPaths, entry.getKeptPaths(), entry.newPaths, nowNs);
            committedSlots.clear(slot);
        }
        if (slot >= 0) {
            return false;
        }
        admission.shutRoutes.stream()
                .forEach(route -> engine.failures.failRoute(
                        entries.routes.get(route), "a reported failure activated their plan", nowNs));
        // The domains have lowered these hops, so the paths must not count as working again, whatever later reports
        // say.
        admission.triggeredSlots.stream()
                .mapToObj(entries::getEntry)
                .forEach(entry -> engine.plannedCommits.releaseBrokenPaths(entry.flow, entry.brokenPaths, nowNs));
        admission.changedRoutes.stream().forEach(route -> engine.plannedCommits.resendHops(entries.routes.get(route)));
        parent.batch().delete(LogBatch.ACTIVATION_TABLE, plan.id);
        return true;
    }
}
