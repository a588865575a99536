package io.bulkhead.controller.parent.operations;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.LinkStatus;
import io.bulkhead.protocol.StoredBaseline;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The last assignment of paths under which no flow had lost one. It follows the flows until one is <i>blocked</i>, that is,
 * lacks a path that it had, and then stands still. All flows fit on it again once its links work. It moves no flow.
 */
final class Baselines {
    private static final int MAX_FLOW_COUNT_PER_TICK = 1_000;

    /** How long its work yields to a reroute, which a child can prolong. That time slows down while the parent is overloaded. */
    private static final long MAX_YIELD_NS = 5_000 * Timing.MS;

    /** Most blocked flows have their paths again sooner, and then cause neither an alarm nor a write. */
    private static final long MIN_BLOCKED_DURATION_NS = 3_000 * Timing.MS;

    private static final long ALARM_INTERVAL_NS = 1_000 * Timing.MS;

    /** Those that other flows' reservations can cause. */
    private static final Set<RefusalReason> CAPACITY_REASONS = EnumSet.of(
            RefusalReason.NO_CAPACITY, RefusalReason.NO_DIVERSE_PATH, RefusalReason.SEARCH_LIMIT, RefusalReason.PINNED);

    private final ParentContext context;
    private final Long2ObjectMap<Baseline> baselinesByKey = new Long2ObjectOpenHashMap<>();

    /** A list with repeats, since a reroute adds to it. */
    private final ArrayDeque<Flow> unreviewedFlows = new ArrayDeque<>();

    /** The flows that differ from their baselines. Only theirs are logged. */
    private final ObjectLinkedOpenHashSet<Flow> changedFlows = new ObjectLinkedOpenHashSet<>();

    private final ObjectLinkedOpenHashSet<Flow> unloggedFlows = new ObjectLinkedOpenHashSet<>();
    private final LongSet loggedKeys = new LongOpenHashSet();
    private final Set<Flow> blockedFlows = new ObjectLinkedOpenHashSet<>();
    private List<Alarm> alarms = List.of();
    private int unreviewedRestoredCount;
    private long idleNs;
    private long unblockedNs;
    private long nextAlarmNs = Long.MIN_VALUE;

    Baselines(ParentContext context) {
        this.context = context;
        idleNs = context.getTimeNs();
        unblockedNs = idleNs;
    }

    /** The flows must have been restored. Until this call, it does nothing. */
    void start(StoreContents store) {
        Long2ObjectMap<ByteString> table = store.getTable(LogBatch.BASELINE_TABLE);
        for (long key : table.keySet().longStream().sorted().toArray()) {
            if (context.flows().findByKey(key) == null) {
                context.batch().delete(LogBatch.BASELINE_TABLE, key);
            } else {
                loggedKeys.add(key);
                baselinesByKey.put(
                        key, Baseline.fromRecord(LogBatch.parseValue(StoredBaseline.parser(), table.get(key))));
            }
        }
        context.children().getAll().forEach(child -> unreviewedFlows.addAll(child.ingressFlows));
        unreviewedRestoredCount = unreviewedFlows.size();
        context.flows().addChangeListener(flow -> {
            if (unreviewedFlows.peekLast() != flow) {
                unreviewedFlows.add(flow);
            }
        });
    }

    void runTick(boolean isRepairing, long nowNs) {
        idleNs = isRepairing ? idleNs : nowNs;
        if (isRepairing && context.deadlines().getWaitNs(idleNs) < MAX_YIELD_NS) {
            return;
        }
        // The share of the backlog bounds it at any rate of changes.
        int count = Math.min(unreviewedFlows.size(), Math.max(MAX_FLOW_COUNT_PER_TICK, unreviewedFlows.size() / 32));
        unreviewedRestoredCount = Math.max(0, unreviewedRestoredCount - count);
        for (; count > 0; count--) {
            reviewFlow(unreviewedFlows.remove().owner);
        }
        if (blockedFlows.isEmpty()) {
            unblockedNs = nowNs;
            alarms = List.of();
            if (unreviewedFlows.isEmpty()) {
                adoptPresentPaths();
            }
        } else if (nowNs - unblockedNs >= MIN_BLOCKED_DURATION_NS) {
            logBaselines();
            if (nowNs >= nextAlarmNs) {
                nextAlarmNs = nowNs + ALARM_INTERVAL_NS;
                alarms = createAlarms();
            }
        }
    }

    /** Returns false until the blocked flows among the restored ones are known. */
    boolean hasReviewedStore() {
        return unreviewedRestoredCount == 0;
    }

    List<Alarm> listAlarms() {
        return alarms;
    }

    /** Returns the blocked flows that may lack only capacity: no link of their baselines is out of use. */
    List<Flow> listRecoverableFlows() {
        if (blockedFlows.isEmpty()) {
            return List.of();
        }
        BitSet workingLinks = findWorkingLinks();
        return blockedFlows.stream()
                .filter(flow -> !flow.isCompliant() && !flow.isDeleteRequested())
                .filter(flow -> flow.getRefusal() != null
                        && CAPACITY_REASONS.contains(flow.getRefusal().getReason()))
                .filter(flow -> isBaselineWithin(flow, workingLinks))
                .toList();
    }

    /** Returns whether a blocked flow awaits a child, so that its refusal says nothing about capacity yet. */
    boolean hasUndecidedFlow() {
        return blockedFlows.stream()
                .anyMatch(flow ->
                        flow.getRefusal() == null || flow.getRefusal().getReason() == RefusalReason.DOMAIN_UNAVAILABLE);
    }

    /** Returns the flows that are not on the boundary links of their baselines. */
    List<Flow> listDetouredFlows() {
        return changedFlows.stream()
                .filter(flow -> baselinesByKey.get(flow.key).isLeftBy(flow))
                .toList();
    }

    @Nullable
    Baseline findBaseline(Flow flow) {
        return baselinesByKey.get(flow.key);
    }

    /** Returns the numbers of the boundary links that are neither down nor drained. A failover leaves some unconfirmed. */
    BitSet findWorkingLinks() {
        BitSet links = new BitSet();
        context.topology()
                .getInventory()
                .getBoundaryLinksList()
                .forEach(link -> links.set(
                        link.getNumber(), context.network().getLinkState(link.getNumber()) != LinkStatus.State.DOWN));
        links.andNot(context.network().getDrainedLinks());
        return links;
    }

    /** Is true for a flow whose baseline is unknown. */
    private boolean isBaselineWithin(Flow flow, BitSet links) {
        Baseline baseline = findBaseline(flow);
        return baseline == null || baseline.isWithin(links);
    }

    private void reviewFlow(Flow flow) {
        Baseline baseline = baselinesByKey.get(flow.key);
        boolean isCompliant = flow.isCompliant();
        boolean hasLostPath = baseline != null
                ? baseline.hasMorePathsThan(flow)
                : flow.wasPlaced() && flow.getState() == FlowState.REFUSED;
        if (hasLostPath && !isCompliant && !flow.isDeleteRequested()) {
            blockedFlows.add(flow);
        } else {
            blockedFlows.remove(flow);
        }
        if (flow.isDeleteRequested()) {
            baselinesByKey.remove(flow.key);
            markUnchanged(flow);
        } else if (baseline == null) {
            if (isCompliant) {
                baselinesByKey.put(flow.key, Baseline.fromFlow(flow));
            }
        } else if (baseline.matchesFlow(flow)) {
            markUnchanged(flow);
        } else if (changedFlows.add(flow) && !loggedKeys.contains(flow.key)) {
            unloggedFlows.add(flow);
        }
    }

    private void markUnchanged(Flow flow) {
        changedFlows.remove(flow);
        unloggedFlows.remove(flow);
        if (loggedKeys.remove(flow.key)) {
            context.batch().delete(LogBatch.BASELINE_TABLE, flow.key);
        }
    }

    private void adoptPresentPaths() {
        for (int count = 0; count < MAX_FLOW_COUNT_PER_TICK && !changedFlows.isEmpty(); count++) {
            Flow flow = changedFlows.first();
            baselinesByKey.put(flow.key, Baseline.fromFlow(flow));
            markUnchanged(flow);
        }
    }

    private void logBaselines() {
        for (int count = 0; count < MAX_FLOW_COUNT_PER_TICK && !unloggedFlows.isEmpty(); count++) {
            Flow flow = unloggedFlows.removeFirst();
            loggedKeys.add(flow.key);
            context.batch()
                    .put(
                            LogBatch.BASELINE_TABLE,
                            flow.key,
                            baselinesByKey.get(flow.key).toRecord());
        }
    }

    private List<Alarm> createAlarms() {
        BitSet damagedChildren = new BitSet();
        for (Child child : context.children().getAll()) {
            damagedChildren.set(
                    child.number,
                    child.getAlarms().stream().anyMatch(alarm -> alarm.getKind().equals("interior_link_down")));
        }
        BitSet intactLinks = findWorkingLinks();
        context.topology().getInventory().getBoundaryLinksList().stream()
                .filter(link -> damagedChildren.get(link.getDomainA()) || damagedChildren.get(link.getDomainB()))
                .forEach(link -> intactLinks.clear(link.getNumber()));
        // A failure inside a child may explain a refusal, and a reoptimization would not end that.
        long recoverableCount = listRecoverableFlows().stream()
                .filter(flow -> !damagedChildren.get(flow.source.getDomain()) && isBaselineWithin(flow, intactLinks))
                .count();
        if (recoverableCount == 0) {
            return List.of();
        }
        BitSet workingLinks = findWorkingLinks();
        boolean hasDetour = changedFlows.stream().anyMatch(flow -> {
            Baseline baseline = baselinesByKey.get(flow.key);
            return !flow.getSpec().getPinned()
                    && (baseline.isLeftBy(flow) || baseline.isShorterThan(flow))
                    && baseline.isWithin(workingLinks);
        });
        if (!hasDetour) {
            return List.of();
        }
        return List.of(Alarm.newBuilder()
                .setKind("flows_blocked_by_detours")
                .setSubject("parent")
                .setDetail(
                        "flows that were installed and are refused: " + recoverableCount
                                + "; others are still on their detours. Once the links are repaired, run 'bulkhead flow reoptimize --all'")
                .setElementCount(1)
                .build());
    }
}
