package io.bulkhead.controller.parent.contingency;

import io.bulkhead.allocation.Negotiation;
import io.bulkhead.allocation.RelatedPaths;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.allocation.Allocator;
import io.bulkhead.controller.parent.allocation.Demand;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.LinkFaults;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.PlannedCommits;
import io.bulkhead.controller.parent.update.RouteVerifier;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.routing.Ranks;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Negotiates and probes the entries of one plan, by the ordinary negotiation inside its overlay. */
final class PlanBuilder implements Allocator.Listener<PlanBuilder.EntryAttempt>, RouteVerifier.Listener<Entry> {
    /** Above every flow's key, so that a domain releases and credits nothing of a real flow. */
    private static final long HOLD_KEY_BIT = 1L << 61;

    private static final long REVERSE_KEY_BIT = 1L << 60;

    /** No update awaits a dormant hop, so a domain installs it with its next background batch. */
    private static final long INSTALL_DELAY_NS = 120 * Timing.MS;

    /** For one flow within one postponement. A domain can invalidate each entry that crosses it as soon as it is planned. */
    private static final int MAX_ATTEMPTS_PER_FLOW = 4;

    private static final int MIN_BULK_FLOW_COUNT = 128;

    static final class EntryAttempt extends Demand {
        final Entry entry;

        /** A flow inside one domain leaves it only if it must. */
        boolean staysInterior;

        boolean isSinglePath;

        /** A what-if seeks the provisional path that a disconnected member of a diversity group would get. */
        boolean ignoresGroupSrlgs;

        boolean admitsFaultyLinks;
        boolean avoidsFaultyLinks;

        /** The queue that its entry came from. */
        final Queue<Entry> queue;

        RelatedPaths relatedPaths = RelatedPaths.NONE;

        EntryAttempt(Entry entry, Queue<Entry> queue, long holdKey) {
            super(
                    holdKey,
                    entry.flow.getReverse() == null ? 0 : REVERSE_KEY_BIT | holdKey,
                    entry.bandwidthKbps,
                    0,
                    entry.flow.source.getDomain(),
                    entry.flow.destination.getDomain());
            this.entry = entry;
            this.queue = queue;

            staysInterior = entry.flow.isLocal();
        }

        @Override
        protected void configureReserve(Reserve.Builder reserve) {
            reserve.setPlan(entry.plan.id).setRank(Ranks.COUNT).setAvoidsFaultyLinks(avoidsFaultyLinks);
        }

        /** A survivor that a plan moves still forwards at the commit, so only a what-if may use its capacity. */
        @Nullable
        Path findCreditedPath() {
            return entry.plan.overlay.isWhatIf ? entry.findSurvivor() : null;
        }

        @Override
        protected long getCreditKbps(int directedLink, boolean isReverse) {
            Path credited = findCreditedPath();
            return credited != null
                            && credited.route != null
                            && credited.route.usesLink(isReverse ? directedLink ^ 1 : directedLink)
                    ? entry.bandwidthKbps
                    : 0;
        }
    }

    interface RoundListener {
        void onRoundAnswered(int lastDomain, long durationNs);
    }

    final Plan plan;
    final RouteVerifier<Entry> verifier;

    /** The flows at risk that were not {@link Entry#isPlannable} at their last change. */
    final Set<Flow> unplannableFlows = new ObjectLinkedOpenHashSet<>();

    private final ParentContext parent;
    private final PlannedCommits commits;
    private final Allocator<EntryAttempt> allocator;
    private final boolean isWhatIf;

    /** For a what-if: the entries whose paths it takes over. */
    private final Function<Flow, @Nullable Entry> plannedEntries;

    private final long createdNs;
    private final int estimatedEntryCount;

    /** The entries that the plan began with, the most urgent first. */
    private final ArrayDeque<Entry> initialEntries = new ArrayDeque<>();

    /** The entries of flows that have changed since, or whose earlier entries were invalidated. */
    private final ArrayDeque<Entry> changedEntries = new ArrayDeque<>();

    private final Preemptions preemptions;
    private final Set<EntryAttempt> attempts = new ObjectLinkedOpenHashSet<>();
    private final DelayQueue<Entry> installingEntries = new DelayQueue<>(INSTALL_DELAY_NS);

    /** Entries that a domain has held up, and that are planned again later. */
    private final DelayQueue<Entry> postponedEntries;

    /** By domain: until when this plan does without it. */
    private final long[] avoidedUntilNs;

    /** By flow key: the negotiations since {@link #countedSinceNs}. */
    private Long2IntOpenHashMap attemptCounts = new Long2IntOpenHashMap();

    private RoundListener roundListener = (domain, durationNs) -> {};
    private long countedSinceNs;
    private @Nullable RiskScan scan;
    private boolean isPopulated;

    PlanBuilder(
            ParentContext parent,
            PlannedCommits commits,
            Plan plan,
            int estimatedEntryCount,
            Function<Flow, @Nullable Entry> plannedEntries) {
        this.estimatedEntryCount = estimatedEntryCount;
        this.plannedEntries = plannedEntries;
        isWhatIf = plan.overlay.isWhatIf;
        this.parent = parent;
        this.commits = commits;
        this.plan = plan;
        preemptions = new Preemptions(plan);
        createdNs = parent.getTimeNs();
        countedSinceNs = createdNs;
        allocator = new Allocator<>(parent, plan.overlay.ledger, this);
        verifier = new RouteVerifier<>(parent, this);
        postponedEntries = new DelayQueue<>(getPostponementNs());
        avoidedUntilNs = new long[parent.topology().getDomainCount()];
        Arrays.fill(avoidedUntilNs, createdNs);
    }

    private long getPostponementNs() {
        return 5 * parent.getSettings().deadlineNs();
    }

    void setRoundListener(RoundListener roundListener) {
        this.roundListener = roundListener;
    }

    boolean isPopulated() {
        return isPopulated;
    }

    int getAttemptCount() {
        return attempts.size();
    }

    /** Returns whether the plan has an entry for every affected flow, and none waits for its first negotiation. */
    boolean hasStartedAll() {
        return isPopulated && initialEntries.isEmpty() && changedEntries.isEmpty();
    }

    /** After a bulk load, a new plan is built sooner than this one is extended, and gives the capacity to the most urgent flows. */
    boolean isOutgrown(int flowCount) {
        return flowCount - estimatedEntryCount > Math.max(MIN_BULK_FLOW_COUNT, estimatedEntryCount / 4);
    }

    int countUnstartedEntries() {
        return isPopulated ? initialEntries.size() : estimatedEntryCount;
    }

    /** Finds more affected flows, once the domains have named the broken legs or missed their deadline. Returns whether it was due. */
    boolean populateIfDue(int maxScanCount, long nowNs) {
        if (isPopulated
                || (nowNs - createdNs < parent.getSettings().deadlineNs()
                        && !parent.children().getAll().stream()
                                .allMatch(child -> plan.overlay.hasAnswered(child.number)))) {
            return false;
        }
        if (scan == null) {
            scan = new RiskScan(parent, plan.overlay);
        }
        if (scan.visitFlows(maxScanCount, this::addFlow)) {
            scan = null;
            isPopulated = true;
            changedEntries.stream().sorted(Entry.BY_URGENCY).forEach(initialEntries::add);
            changedEntries.clear();
        }
        return true;
    }

    void addFlow(Flow flow) {
        boolean isEligible =
                isWhatIf ? !flow.getPaths().isEmpty() && !flow.isDeleteRequested() : Entry.isPlannable(flow);
        if (!isEligible
                && !flow.isDeleteRequested()
                && flow.getPaths().stream().anyMatch(path -> plan.overlay.findParticipants(path) != 0)) {
            unplannableFlows.add(flow);
        } else {
            unplannableFlows.remove(flow);
        }
        Entry entry = (isPopulated || scan != null) && isEligible ? plan.addEntry(flow) : null;
        if (entry != null && (isWhatIf ? needsWhatIfNegotiation(entry) : !preemptions.deferIfEvicted(entry))) {
            changedEntries.add(entry);
        }
    }

    private boolean needsWhatIfNegotiation(Entry entry) {
        Flow flow = entry.flow;
        Entry planned = plannedEntries.apply(flow);
        if (planned != null
                && planned.state == Entry.State.READY
                && planned.refusal == null
                && planned.isCurrent()
                && flow.getGroup() == null
                && !plan.hasUnusableRoute(planned)) {
            entry.keepsSurvivor = planned.keepsSurvivor;
            plan.setWhatIfPaths(
                    entry, planned.newPaths, planned.opposite == null ? List.of() : planned.opposite.newPaths);
            return false;
        }
        return !flow.getSpec().getPinned()
                && !plan.overlay.isFailedDomain(flow.source.getDomain())
                && !plan.overlay.isFailedDomain(flow.destination.getDomain());
    }

    int startInitialAttempts(int maxCount, long nowNs) {
        return startAttempts(initialEntries, maxCount, nowNs);
    }

    int startChangeAttempts(int maxCount, long nowNs) {
        if (!isPopulated) {
            return 0;
        }
        ArrayDeque<Entry> preempting = preemptions.preemptingEntries;
        if (preemptions.hasEvicted()
                && preempting.isEmpty()
                && attempts.stream().noneMatch(attempt -> attempt.queue == preempting)) {
            preemptions.resumeEvicted(changedEntries);
        }
        int count = startAttempts(preempting, maxCount, nowNs);
        return count + startAttempts(changedEntries, maxCount - count, nowNs);
    }

    /** Returns the number of negotiations that it has started. */
    private int startAttempts(ArrayDeque<Entry> queue, int maxCount, long nowNs) {
        if (nowNs - countedSinceNs >= getPostponementNs()) {
            countedSinceNs = nowNs;
            attemptCounts = new Long2IntOpenHashMap();
        }
        int count = 0;
        while (count < maxCount && !queue.isEmpty()) {
            Entry entry = queue.remove();
            if (isAvoided(entry.flow.source.getDomain(), nowNs)
                    || isAvoided(entry.flow.destination.getDomain(), nowNs)
                    || attemptCounts.addTo(entry.flow.key, 1) >= MAX_ATTEMPTS_PER_FLOW) {
                postponedEntries.add(entry, nowNs);
            } else if (entry.isLive()) {
                EntryAttempt attempt = new EntryAttempt(
                        entry, queue, HOLD_KEY_BIT | parent.counters().issueKey());
                attempts.add(attempt);
                beginNegotiation(attempt, nowNs);
                count++;
            }
        }
        return count;
    }

    private boolean isAvoided(int domain, long nowNs) {
        return nowNs < avoidedUntilNs[domain] || !plan.overlay.hasAnswered(domain);
    }

    private void beginNegotiation(EntryAttempt attempt, long nowNs) {
        BitSet avoidedDomains = (BitSet) parent.network()
                .addDrainedDomains(parent.trust().getExcludedDomains())
                .clone();
        if (!isWhatIf) {
            avoidedDomains.or(parent.trust().getLastResorts());
        }
        for (Child child : parent.children().getAll()) {
            if (isAvoided(child.number, nowNs)) {
                avoidedDomains.set(child.number);
            }
        }
        BitSet avoidedLinks = new BitSet(0);
        avoidedLinks.set(0, parent.topology().getLinkCount(), attempt.staysInterior);
        LinkFaults faults = parent.trust().getLinkFaults();
        attempt.avoidsFaultyLinks = !attempt.admitsFaultyLinks && !attempt.staysInterior && faults.hasFaults();
        if (attempt.avoidsFaultyLinks) {
            avoidedLinks.or(faults.getFaultyLinks());
        }
        Path survivor = attempt.entry.findSurvivor();
        // Only its domain knows the shared SRLGs of a path that the domain placed.
        boolean keepsSurvivor = survivor != null && (survivor.isPlacedHere() || attempt.staysInterior);
        Path credited = attempt.findCreditedPath();
        attempt.relatedPaths = getRelatedPaths(attempt.entry);
        Negotiation.Options options = new Negotiation.Options(
                credited == null ? List.of() : List.of(credited.getRecord()),
                survivor != null && keepsSurvivor ? survivor.getRecord() : null,
                attempt.isSinglePath,
                avoidedDomains,
                avoidedLinks);
        allocator.beginNegotiation(
                attempt,
                new Negotiation(
                        attempt.entry.flow.getSpec(),
                        options,
                        attempt.ignoresGroupSrlgs ? attempt.relatedPaths.ignoreGroupSrlgs() : attempt.relatedPaths));
    }

    private RelatedPaths getRelatedPaths(Entry entry) {
        if (isWhatIf) {
            return plan.getRelatedPaths(entry);
        }
        // The survivor is not credited, in either direction.
        return entry.flow.getGroup() == null
                ? RelatedPaths.NONE
                : new RelatedPaths(List.of(), plan.getRelatedPaths(entry).groupPaths());
    }

    /** No hold may be released later in this step. */
    void advanceAttempts(long nowNs) {
        installingEntries.drainDue(nowNs, entry -> verifyEntry(entry, nowNs));
        if (!attempts.isEmpty()) {
            plan.overlay.ledger.followBase();
        }
        allocator.advanceDemands(plan.overlay::getView, 0, nowNs);
    }

    @Override
    public void onRoundAnswered(EntryAttempt attempt, int lastDomain) {
        roundListener.onRoundAnswered(lastDomain, parent.getTimeNs() - attempt.getRoundStartNs());
    }

    @Override
    public void onFinished(EntryAttempt attempt, Step step, long nowNs) {
        Entry entry = attempt.entry;
        if (!entry.isLive()) {
            endAttempt(attempt);
        } else if (!attempt.relatedPaths.equals(getRelatedPaths(entry))) {
            // Another member of its group has new paths.
            beginNegotiation(attempt, nowNs);
        } else if (step instanceof Step.Agreed agreed && !isWhatIf && crossesFaultyLink(agreed)) {
            // An activation would reject it, so the flow is negotiated after the failure.
            endAttempt(attempt);
        } else if (step instanceof Step.Agreed agreed) {
            entry.keepsSurvivor = agreed.keepsSurvivor();
            completeEntry(attempt, agreed.newPaths(), agreed.reversePaths(), nowNs);
        } else if (step instanceof Step.Invalid invalid) {
            parent.trust().quarantine(invalid.domain(), invalid.kind(), invalid.detail());
            onDomainAbsent(attempt, invalid.domain(), nowNs);
        } else if (step instanceof Step.Refused refused) {
            widenOrRefuse(attempt, refused, nowNs);
        }
    }

    private boolean crossesFaultyLink(Step.Agreed agreed) {
        BitSet faultyLinks = parent.trust().getLinkFaults().getFaultyLinks();
        return !faultyLinks.isEmpty()
                && agreed.newPaths().stream()
                        .flatMap(path -> path.getRoute().getLinksList().stream())
                        .anyMatch(link -> faultyLinks.get(link >> 1));
    }

    private void widenOrRefuse(EntryAttempt attempt, Step.Refused refused, long nowNs) {
        Entry entry = attempt.entry;
        entry.isCapacityLimited |= refused.capacityLimited();
        if (attempt.staysInterior) {
            attempt.staysInterior = false;
            beginNegotiation(attempt, nowNs);
        } else if (attempt.avoidsFaultyLinks) {
            attempt.admitsFaultyLinks = true;
            beginNegotiation(attempt, nowNs);
        } else if (!isWhatIf && refused.refusal().getReason() == RefusalReason.DOMAIN_UNAVAILABLE) {
            postponeAttempt(attempt, nowNs);
        } else if (refused.hasReachedLimit() && allocator.extendLimits(attempt)) {
            return;
        } else if (!isWhatIf && refused.refusal().getReason() == RefusalReason.SEARCH_LIMIT) {
            // It proves nothing, so the flow is negotiated after the failure.
            endAttempt(attempt);
        } else if (!isWhatIf
                && refused.capacityLimited()
                && preemptions.evictFor(entry, attempt.queue == initialEntries, refused.shortage())) {
            entry.refusal = null;
            endAttempt(attempt);
        } else if (mayIgnoreGroupSrlgs(attempt)) {
            entry.refusal = Objects.requireNonNullElse(entry.refusal, refused.refusal());
            attempt.ignoresGroupSrlgs = true;
            beginNegotiation(attempt, nowNs);
        } else if (attempt.isSinglePath) {
            completeEntry(attempt, List.of(), List.of(), nowNs);
        } else if (entry.flow.isDiverse() && entry.findSurvivor() == null) {
            entry.refusal = refused.refusal();
            attempt.isSinglePath = true;
            beginNegotiation(attempt, nowNs);
        } else {
            entry.refusal =
                    entry.findSurvivor() == null ? refused.refusal() : FlowRules.toDiversityRefusal(refused.refusal());
            completeEntry(attempt, List.of(), List.of(), nowNs);
        }
    }

    /** A real plan leaves that last try to the update that checks its refusal. */
    private boolean mayIgnoreGroupSrlgs(EntryAttempt attempt) {
        return isWhatIf
                && !attempt.ignoresGroupSrlgs
                && !attempt.relatedPaths.groupPaths().isEmpty()
                && attempt.entry.findSurvivor() == null
                && (attempt.isSinglePath || !attempt.entry.flow.isDiverse());
    }

    /** The overlay's changes travel in the same Commands as the release of the holds. */
    private void completeEntry(
            EntryAttempt attempt, List<PathRecord> paths, List<PathRecord> reversePaths, long nowNs) {
        endAttempt(attempt);
        if (isWhatIf) {
            plan.setWhatIfPaths(attempt.entry, paths, reversePaths);
            return;
        }
        plan.setPaths(attempt.entry, paths, nowNs);
        installingEntries.add(attempt.entry, nowNs);
        Entry reverse = attempt.entry.opposite;
        if (reverse != null) {
            reverse.keepsSurvivor = attempt.entry.keepsSurvivor;
            reverse.refusal = attempt.entry.refusal;
            plan.setPaths(reverse, reversePaths, nowNs);
            installingEntries.add(reverse, nowNs);
        }
    }

    @Override
    public void onDomainAbsent(EntryAttempt attempt, int domain, long nowNs) {
        avoidedUntilNs[domain] = nowNs + getPostponementNs();
        endAttempt(attempt);
        plan.invalidateEntry(attempt.entry);
    }

    private void postponeAttempt(EntryAttempt attempt, long nowNs) {
        endAttempt(attempt);
        postponedEntries.add(attempt.entry, nowNs);
    }

    private void endAttempt(EntryAttempt attempt) {

        attempts.remove(attempt);
        allocator.endDemand(attempt);
    }

    /** Ends the matching negotiations, and has their entries planned again. */
    void abandonAttempts(Predicate<EntryAttempt> predicate) {
        for (EntryAttempt attempt : attempts.stream().filter(predicate).toList()) {
            endAttempt(attempt);
            plan.invalidateEntry(attempt.entry);
        }
    }

    void checkTimeouts(long nowNs) {
        long timeoutNs = parent.getSettings().endpointTimeoutNs();
        for (EntryAttempt attempt : attempts.stream()
                .filter(candidate -> parent.deadlines().getWaitNs(candidate.getRoundStartNs()) > timeoutNs)
                .toList()) {
            int domain = attempt.findOutstandingDomain(candidate -> true);
            if (domain >= 0) {
                onDomainAbsent(attempt, domain, nowNs);
            }
        }
        verifier.repeatProbes(nowNs);
        postponedEntries.drainDue(nowNs, plan::invalidateEntry);
    }

    private void verifyEntry(Entry entry, long nowNs) {
        for (Route route : isWaiting(entry) ? entry.newRoutes : List.<Route>of()) {
            if (!route.isVerified()) {
                verifier.verifyRoute(route, entry, nowNs);
            }
        }
        markReadyIfVerified(entry);
    }

    private void markReadyIfVerified(Entry entry) {
        if (isWaiting(entry) && entry.newRoutes.stream().allMatch(Route::isVerified)) {
            plan.entries.markReady(entry);
        }
    }

    @Override
    public boolean isWaiting(Entry entry) {
        return entry.state == Entry.State.VERIFYING;
    }

    @Override
    public void onProbeArrived(Route route, List<Entry> waiters) {
        commits.markVerified(route, parent.getTimeNs());
        waiters.forEach(this::markReadyIfVerified);
    }

    @Override
    public void onTimeout(Route route, List<Entry> waiters, long nowNs) {
        for (Entry entry : waiters) {
            // Dormant hops share a meter, at which a flood can drop most probes, but not all.
            if (nowNs - entry.plannedNs < getPostponementNs()) {
                verifier.verifyRoute(route, entry, nowNs);
            } else {
                plan.invalidateEntry(entry);
            }
        }
    }
}
