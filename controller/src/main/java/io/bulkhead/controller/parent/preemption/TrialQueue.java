package io.bulkhead.controller.parent.preemption;

import io.bulkhead.allocation.Cut;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.preemption.TrialBudget.Account;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.Ranks;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The refused flows that wait for a {@link Trial}, the disconnected ones first, then by priority, and last those whose trials keep failing. The delay between one flow's trials doubles, so a
 * liar that keeps failing its own urgent flow displaces others ever more rarely. The delay after a futile trial ends when the
 * capacity that it lacked is free, or when the paths that it could credit or the topology have changed.
 */
final class TrialQueue {
    record Turn(Flow flow, Account account) {}

    private static final long MIN_DELAY_NS = 1_000 * Timing.MS;
    private static final long MAX_DELAY_NS = 64 * MIN_DELAY_NS;

    /** A futile trial finds no paths. During a reroute, other flows' holds and updates can cause a few. */
    private static final int MAX_PROMPT_RETRY_COUNT = 2;

    private static final int FUTILE_DELAY_FACTOR = 4;

    /** A less urgent, preemptible flow can take freed capacity within a few rounds, and the cut then holds again. */
    private static final long MIN_SCAN_INTERVAL_NS = 50 * Timing.MS;

    private static final long SCAN_INTERVAL_PER_ENTRY_NS = 32_000;
    private static final long BYSTANDER_SCAN_INTERVAL_NS = 20 * Timing.MS;

    private static final class Entry implements Cut.LapseListener {
        final Flow flow;
        final long revision;
        final int priority;
        final int bandwidthKbps;
        long delayNs;
        long dueNs = Long.MIN_VALUE;
        long queuedNs;
        boolean isWaiting;
        int futileCount;

        /** Its next trial will probably be futile too. */
        boolean isRepeated;

        boolean isDisconnected;
        BitSet previousDomains = new BitSet(0);

        /** Its latest trial was futile, and the next one has not begun. */
        boolean hasFutileResult;

        /** Something that this result rests on has changed. */
        boolean isOutdated;

        // Of its latest trial.
        Cut cut = Cut.NONE;
        ElementSet fullElements = new ElementSet();
        long seenVersion;
        long epoch;
        long trialEndNs;

        /** The leaf numbers of the children, and of the domains in them, that may have caused its next trial. */
        final BitSet suspects = new BitSet();

        Entry(Flow flow) {
            this.flow = flow;
            revision = flow.getRevision();
            priority = flow.getPriority();
            bandwidthKbps = flow.getSpec().getBandwidthKbps();
        }

        @Override
        public void onConditionFalse(int domain, long conditionId) {
            suspects.set(domain);
        }

        @Override
        public void onLinkFree(int directedLink) {}
    }

    private final ParentContext parent;
    private final Map<Account, TrialCauses> causesByAccount = new EnumMap<>(Account.class);
    private final Map<Flow, Entry> entries = new LinkedHashMap<>();
    private final NavigableSet<Entry> dueEntries =
            new TreeSet<>(Comparator.<Entry, Boolean>comparing(entry -> entry.isRepeated)
                    .thenComparing(entry -> !entry.isDisconnected)
                    .thenComparingInt(entry -> -entry.priority)
                    .thenComparingInt(entry -> entry.bandwidthKbps)
                    .thenComparingLong(entry -> entry.flow.key));

    /** What the preemptible paths that have changed since the last scan cross. */
    private final ElementSet changedElements = new ElementSet();

    private long nextScanNs = Long.MIN_VALUE;
    private long nextBystanderScanNs = Long.MIN_VALUE;

    TrialQueue(ParentContext parent) {
        this.parent = parent;
        int childCount = parent.topology().getDomainCount();
        causesByAccount.put(Account.BYSTANDER, new TrialCauses(0, childCount));
        if (parent.topology().hasRegions()) {
            causesByAccount.put(
                    Account.MEMBER_BYSTANDER,
                    new TrialCauses(childCount, parent.topology().getLeafCount()));
        }
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns whether the flow's trial is due now. */
    boolean addFlow(Flow flow, long nowNs) {
        Entry entry = entries.get(flow);
        if (entry != null && entry.revision != flow.getRevision()) {
            dueEntries.remove(entry);
            entry = null;
        }
        if (entry == null) {
            entry = new Entry(flow);
            entries.put(flow, entry);
        }
        if (entry.hasFutileResult && entry.epoch != flow.getEpoch()) {
            // The flow has had paths since.
            endDelay(entry);
        }
        entry.isWaiting = true;
        if (nowNs >= entry.dueNs) {
            queueEntry(entry, nowNs);
        }
        return nowNs >= entry.dueNs;
    }

    private void queueEntry(Entry entry, long nowNs) {
        if (!dueEntries.contains(entry)) {
            entry.isDisconnected = entry.flow.isDisconnected();
            dueEntries.add(entry);
            entry.queuedNs = nowNs;
            for (Flow direction : entry.flow.getDirections()) {
                Arrays.stream(direction.getFormerDomains()).forEach(entry.suspects::set);
                direction.getFormerLeafIds().stream()
                        .mapToInt(parent.topology()::findLeaf)
                        .filter(leaf -> leaf != BoundaryTopology.NO_DOMAIN)
                        .forEach(entry.suspects::set);
            }
            for (EndpointEntry endpoint : List.of(entry.flow.source, entry.flow.destination)) {
                entry.suspects.set(endpoint.getDomain());
                entry.suspects.set(parent.children()
                        .getChild(endpoint.getDomain())
                        .memberLimits
                        .findLeaf(endpoint));
            }
        }
    }

    /** Returns the next flow, if {@code budget} allows its trial. */
    @Nullable
    Turn pollTurn(TrialBudget budget, long nowNs) {
        if (dueEntries.isEmpty()) {
            return null;
        }
        if (budget.hasCredit(Account.ORDINARY, nowNs)) {
            Account account = dueEntries.first().isRepeated ? Account.REPEATED : Account.ORDINARY;
            return budget.hasCredit(account, nowNs) ? takeTurn(dueEntries.first(), account) : null;
        }
        if (nowNs < nextBystanderScanNs) {
            return null;
        }
        for (Map.Entry<Account, TrialCauses> causes : causesByAccount.entrySet()) {
            if (budget.hasCredit(causes.getKey(), nowNs)) {
                Entry bystander = findBystander(causes.getValue(), nowNs);
                nextBystanderScanNs = bystander == null ? nowNs + BYSTANDER_SCAN_INTERVAL_NS : nowNs;
                if (bystander != null) {
                    return takeTurn(bystander, causes.getKey());
                }
            }
        }
        return null;
    }

    /** The order of priority holds for a quarter of a deadline. After that, a flow does not wait for the trials of a domain that it avoids. */
    private @Nullable Entry findBystander(TrialCauses causes, long nowNs) {
        long maxQueuedNs = nowNs - parent.getSettings().deadlineNs() / 4;
        return dueEntries.stream()
                .takeWhile(entry -> !entry.isRepeated)
                .filter(entry -> (entry.queuedNs <= maxQueuedNs || entry.equals(dueEntries.first()))
                        && causes.avoidsBusiestDomain(entry.suspects))
                .findFirst()
                .orElse(null);
    }

    private Turn takeTurn(Entry entry, Account account) {
        dueEntries.remove(entry);
        causesByAccount.values().forEach(causes -> causes.recordStart(entry.suspects));
        entry.suspects.clear();
        entry.isWaiting = false;
        entry.hasFutileResult = false;
        entry.isOutdated = false;
        entry.seenVersion = parent.changes().getVersion();
        return new Turn(entry.flow, account);
    }

    /** Another trial's victims wake the trials that keep failing. Those must not displace its holds, unless by their priority. */
    int computeRank(Flow flow) {
        Entry entry = entries.get(flow);
        boolean keepsFailing = entry != null && (entry.isRepeated || entry.futileCount > MAX_PROMPT_RETRY_COUNT);
        return Ranks.computeRank(
                flow.isDisconnected() && !keepsFailing ? Ranks.Urgency.DISCONNECTED : Ranks.Urgency.REQUESTED,
                flow.getPriority());
    }

    /** Returns the domains of the flow's previous trial, of which one may have lied. */
    BitSet getPreviousDomains(Flow flow) {
        Entry entry = entries.get(flow);
        return entry == null ? new BitSet(0) : entry.previousDomains;
    }

    /** {@code failedDomains} is empty if the trial has placed its flow, or has found no paths. */
    void recordTrial(Trial trial, BitSet failedDomains, long nowNs) {
        Entry entry = entries.get(trial.flow);
        if (entry != null && entry.revision == trial.revision) {
            dueEntries.remove(entry);
            entry.futileCount = trial.heldParts.isEmpty() ? entry.futileCount + 1 : 0;
            entry.isRepeated = trial.isConclusive || entry.futileCount > MAX_PROMPT_RETRY_COUNT;
            int factor = entry.isRepeated ? FUTILE_DELAY_FACTOR : 2;
            entry.delayNs = Math.min(MAX_DELAY_NS, Math.max(MIN_DELAY_NS, factor * entry.delayNs));
            entry.dueNs = nowNs + entry.delayNs;
            entry.previousDomains = failedDomains;
            entry.cut = trial.cut;
            entry.fullElements = trial.fullElements;
            entry.trialEndNs = nowNs;
            entry.epoch = trial.flow.getEpoch();
            entry.hasFutileResult = entry.futileCount > 0;
        }
    }

    /** Ends the delays of the flows whose latest trials were futile. */
    void resetDelays() {
        entries.values().forEach(entry -> entry.isOutdated = entry.hasFutileResult);
    }

    /** {@code path} may be new, or its flow may have another priority. */
    void onCandidateChanged(Path path) {
        if (!entries.isEmpty()) {
            changedElements.addPath(path);
        }
    }

    /** Queues the flows whose delay has ended, and forgets those that have needed no trial since. */
    void advanceTime(long nowNs) {
        if (nowNs < nextScanNs) {
            return;
        }
        nextScanNs = nowNs + Math.max(MIN_SCAN_INTERVAL_NS, entries.size() * SCAN_INTERVAL_PER_ENTRY_NS);
        entries.values().removeIf(entry -> !entry.isWaiting && entry.delayNs > 0 && nowNs - MAX_DELAY_NS > entry.dueNs);
        for (Entry entry : entries.values()) {
            entry.isOutdated |= entry.hasFutileResult && hasResultLapsed(entry);
            if (entry.isOutdated && nowNs - entry.trialEndNs >= MIN_DELAY_NS / 2) {
                endDelay(entry);
            } else if (entry.hasFutileResult
                    && (entry.fullElements.intersects(changedElements) || hasTopologyChanged(entry))) {
                // A domain can cause both at will, so a repeated trial stays in its small account.
                entry.dueNs = Math.min(entry.dueNs, entry.trialEndNs + MIN_DELAY_NS);
                entry.isWaiting = true;
            }
            if (entry.isWaiting && nowNs >= entry.dueNs) {
                queueEntry(entry, nowNs);
            }
        }
        changedElements.clear();
    }

    /** It subscribes to the cut's conditions. Any domain can change the topology at will, so that counts only a few times. */
    private boolean hasResultLapsed(Entry entry) {
        return entry.cut.findLapses(
                        parent.children()::isConditionTrue, parent.ledger().getResidualsKbps(), entry)
                || (entry.futileCount <= MAX_PROMPT_RETRY_COUNT && hasTopologyChanged(entry));
    }

    private boolean hasTopologyChanged(Entry entry) {
        return parent.changes().getTopologyVersion() > entry.seenVersion;
    }

    private void endDelay(Entry entry) {
        dueEntries.remove(entry);
        entry.hasFutileResult = false;
        entry.isOutdated = false;
        entry.isRepeated = false;
        entry.isWaiting = true;
        entry.dueNs = Long.MIN_VALUE;
    }

    /** For a flow that was polled, and needs no trial. */
    void dropFlow(Flow flow) {
        entries.computeIfPresent(flow, (unused, entry) -> entry.delayNs == 0 ? null : entry);
    }
}
