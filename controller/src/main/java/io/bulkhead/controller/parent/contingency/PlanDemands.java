package io.bulkhead.controller.parent.contingency;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.bulkhead.allocation.Negotiation;
import io.bulkhead.allocation.RelatedPaths;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.allocation.Allocator;
import io.bulkhead.controller.parent.allocation.Demand;
import io.bulkhead.controller.parent.allocation.RefusalWatch;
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
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.routing.Ranks;
import io.bulkhead.routing.Ranks.Urgency;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Submits the entries of one plan to an {@link Allocator} for its overlay, and caches the results. No entry is granted
 * before the failure, so its holds stay revocable, and the order of rank holds whenever a flow joins the plan.
 */
final class PlanDemands
        implements Allocator.Listener<PlanDemands.EntryDemand>,
                RefusalWatch.Listener<PlanDemands.EntryDemand>,
                RouteVerifier.Listener<Entry> {
    /** Above every flow's key, so that a domain releases nothing of a real flow. */
    private static final long HOLD_KEY_BIT = 1L << 61;

    private static final long REVERSE_KEY_BIT = 1L << 60;

    /** No update awaits a dormant hop, so a domain installs it with its next background batch. */
    private static final long INSTALL_DELAY_NS = 120 * Timing.MS;

    /** After this many losses an entry waits, each time twice as long. A domain, or an overbooked link, can end every hold. */
    private static final int FREE_LOSS_COUNT = 4;

    private static final long MIN_POSTPONEMENT_NS = 100 * Timing.MS;

    /** No flow waits for the retry of a planned refusal. */
    private static final long SCAN_INTERVAL_NS = 200 * Timing.MS;

    /** One deleted flow can make the proofs of a thousand refusals lapse. */
    private static final int MAX_RETRY_COUNT = 16;

    /** A domain that refused falsely sends no notice when it stops. */
    private static final long REFUSAL_LIFETIME_NS = 300_000 * Timing.MS;

    /** Their searches delay an activation. Further entries without a result count as unresolved demand. */
    private static final int MAX_MISSING_COUNT = 256;

    static final class EntryDemand extends Demand {
        final Entry entry;
        final long key;
        final boolean isSinglePath;

        /** A flow inside one domain leaves it only if it must. */
        boolean staysInterior;

        /** It seeks the provisional path that a disconnected member of a diversity group would get. */
        boolean ignoresGroupSrlgs;

        /** It was submitted for an activation, and its result is not kept. */
        boolean isProvisional;

        /** Set once it has been refused and relieved. It then only asks whether it fits, and its entry keeps its result. */
        RefusalWatch.@Nullable Relief relief;

        boolean admitsFaultyLinks;
        boolean avoidsFaultyLinks;

        /** It avoids a domain or link that the update engine would use as a last resort. */
        boolean isRestricted;

        long seenVersion;
        RelatedPaths relatedPaths = RelatedPaths.NONE;
        private final long planId;

        EntryDemand(long planId, Entry entry, long key, boolean isSinglePath) {
            super(
                    key,
                    entry.sides.size() == 1 ? 0 : REVERSE_KEY_BIT | key,
                    entry.bandwidthKbps,
                    entry.heldRank,
                    entry.flow.source.getDomain(),
                    entry.flow.destination.getDomain());
            this.planId = planId;
            this.entry = entry;
            this.key = key;
            this.isSinglePath = isSinglePath;
            staysInterior = entry.flow.isLocal();
        }

        @Override
        protected void configureReserve(Reserve.Builder reserve) {
            reserve.setPlan(planId).setAvoidsFaultyLinks(avoidsFaultyLinks);
        }

        @Override
        protected boolean isDryRun() {
            return relief != null;
        }

        @Override
        protected boolean isCached() {
            return true;
        }

        @Override
        protected long getCreditKbps(int directedLink, boolean isReverse) {
            Path survivor = entry.sides.get(isReverse ? 1 : 0).findSurvivor();
            return survivor != null && survivor.route != null && survivor.route.usesLink(directedLink)
                    ? entry.bandwidthKbps
                    : 0;
        }
    }

    private record Postponement(Entry entry, long resumeNs) {}

    final RouteVerifier<Entry> verifier;
    private final ParentContext parent;
    private final PlannedCommits commits;
    private final Plan plan;
    private final @Nullable Exclusions exclusions;
    private final Allocator<EntryDemand> allocator;
    private final RefusalWatch<EntryDemand> refusals;
    private final Long2ObjectMap<EntryDemand> demandsByKey = new Long2ObjectOpenHashMap<>();
    private final Set<EntryDemand> runningDemands = new ObjectLinkedOpenHashSet<>();
    private final Set<EntryDemand> retriedDemands = new ObjectLinkedOpenHashSet<>();
    private final DelayQueue<Entry> installingEntries = new DelayQueue<>(INSTALL_DELAY_NS);
    private final PriorityQueue<Postponement> postponements =
            new PriorityQueue<>(Comparator.comparingLong(Postponement::resumeNs));
    private final long postponementNs;

    /** The result of one demand must not end another, which a search on another thread may be reading. */
    private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();

    /** By domain: until when this plan does without it. */
    private final long[] avoidedUntilNs;

    private long nextScanNs = Long.MIN_VALUE;
    private int startCount;

    /** No hop is sent during an activation, so a result must wait. Its holds stay. */
    private boolean defersResults;

    PlanDemands(ParentContext parent, PlannedCommits commits, Plan plan, @Nullable Exclusions exclusions) {
        this.exclusions = exclusions;
        this.parent = parent;
        this.commits = commits;
        this.plan = plan;
        allocator = new Allocator<>(parent, plan.overlay.ledger, this);
        refusals = new RefusalWatch<>(parent, allocator, this);
        verifier = new RouteVerifier<>(parent, this);
        postponementNs = 5 * parent.getSettings().deadlineNs();
        avoidedUntilNs = new long[parent.topology().getDomainCount()];
        Arrays.fill(avoidedUntilNs, Long.MIN_VALUE);
    }

    int getQueuedCount() {
        return plan.countEntries(Entry.State.NEGOTIATING) - runningDemands.size();
    }

    int getRunningCount() {
        return runningDemands.size();
    }

    /** Returns whether every entry that can have a result has one. */
    boolean isComplete() {
        return plan.isPopulated() && getQueuedCount() + getRunningCount() == 0 && postponements.isEmpty();
    }

    /** A standby has the rank of a standby, so a disconnected flow has its own rank only when it asks for one path. */
    EntryDemand submitEntry(Entry entry, boolean isSinglePath) {
        entry.heldRank = entry.flow.isDiverse() && !isSinglePath
                ? Ranks.computeRank(Urgency.DEGRADED, entry.flow.getPriority())
                : entry.rank;
        EntryDemand demand =
                new EntryDemand(plan.id, entry, HOLD_KEY_BIT | parent.counters().issueKey(), isSinglePath);
        entry.demand = demand;
        demandsByKey.put(demand.key, demand);
        plan.setState(entry, Entry.State.NEGOTIATING);
        allocator.submitDemand(demand);
        return demand;
    }

    private void endNegotiation(EntryDemand demand, Entry.State next) {
        runningDemands.remove(demand);
        plan.setState(demand.entry, next);
    }

    void endDemand(Entry entry) {
        EntryDemand demand = entry.demand;
        if (demand != null) {
            endNegotiation(demand, Entry.State.IDLE);
            demandsByKey.remove(demand.key);
            retriedDemands.remove(demand);
            allocator.endDemand(demand);
            entry.demand = null;
        }
        if (entry.pairDemand != null) {
            EntryDemand pairDemand = entry.pairDemand;
            entry.pairDemand = null;
            retriedDemands.remove(pairDemand);
            deferredActions.add(() -> allocator.endDemand(pairDemand));
        }
    }

    /** Discards the entry's holds and result, on the word of {@code domain}, and queues it again. */
    void restartEntry(Entry entry, int domain) {
        entry.lossCount =
                entry.hasNewPaths && parent.getTimeNs() - entry.plannedNs > postponementNs ? 0 : entry.lossCount;
        if (++entry.lossCount > FREE_LOSS_COUNT) {
            postponeEntry(entry, domain, MIN_POSTPONEMENT_NS << Math.min(entry.lossCount - FREE_LOSS_COUNT, Byte.SIZE));
        } else {
            discardResult(entry, domain);
            resumeEntry(entry);
        }
    }

    /** As {@link #restartEntry}, for each entry that has a demand and satisfies {@code predicate}. */
    void restartEntries(Predicate<Entry> predicate, int domain) {
        plan.getEntries().stream()
                .filter(entry -> entry.demand != null && predicate.test(entry))
                .forEach(entry -> restartEntry(entry, domain));
    }

    /** An installed plan has results only for flows at rest. */
    void resumeEntry(Entry entry) {
        Flow flow = entry.flow;
        boolean hasFailedEnd = plan.overlay.isFailedDomain(flow.source.getDomain())
                || plan.overlay.isFailedDomain(flow.destination.getDomain());
        if (plan.overlay.isWhatIf ? !flow.getSpec().getPinned() && !hasFailedEnd : entry.isPlannable) {
            submitEntry(entry, false);
        }
    }

    private void postponeEntry(Entry entry, int domain, long delayNs) {
        discardResult(entry, domain);
        postponements.add(new Postponement(entry, parent.getTimeNs() + Math.min(delayNs, postponementNs)));
    }

    private void discardResult(Entry entry, int domain) {
        endDemand(entry);
        plan.clearResult(entry);
        entry.blamedDomain = domain;
    }

    /** A domain can end only the holds that it has. */
    void onHoldLost(long key, int domain) {
        EntryDemand demand = demandsByKey.get(key);
        if (demand != null && demand.hasDomain(domain)) {
            restartEntry(demand.entry, domain);
        }
    }

    /** The holds end with the session. Their entries wait for the next, since a detour around the domain would stay. */
    void onSessionEnded(int domain) {
        for (Entry entry : plan.getEntries()) {
            if (entry.demand != null && entry.demand.hasDomain(domain)) {
                postponeEntry(entry, domain, postponementNs);
            }
        }
    }

    /**
     * Has the most urgent entries without a result ask for holds, since the risk is failing. Their first round takes capacity
     * from less urgent entries in the activation, which does not wait for its answers.
     */
    void requestMissingHolds(long nowNs) {
        List<Entry> missing = new ArrayList<>();
        for (Entry entry : plan.entriesWithoutPaths) {
            boolean needsOnePath = entry.state == Entry.State.NEGOTIATING && entry.heldRank != entry.rank;
            if ((needsOnePath || entry.state == Entry.State.IDLE)
                    && !entry.flow.getSpec().getPinned()
                    && missing.size() < MAX_MISSING_COUNT) {
                missing.add(entry);
            }
        }
        for (Entry entry : missing) {
            endDemand(entry);
            submitEntry(entry, !entry.hasSurvivor).isProvisional = true;
        }
        plan.overlay.ledger.followBase();
        defersResults = true;
        allocator.advanceDemands(plan.overlay::getView, MAX_MISSING_COUNT, nowNs);
        defersResults = false;
        parent.rounds().closeBatch(nowNs);
        plan.overlay.sendCommands();
    }

    /** Returns the proof of the entry's refusal, if it covers all paths that the update engine could give the flow now. */
    RefusalWatch.@Nullable Proof findProof(Entry entry) {
        EntryDemand demand = entry.demand;
        boolean isSameProblem = entry.flow.getRevision() == entry.revision
                && entry.sides.stream()
                        .allMatch(side -> side.direction.getPaths().equals(entry.getKeptPaths(side)));
        return demand == null || demand.isRestricted || !isSameProblem ? null : refusals.findProof(demand);
    }

    /** Returns, by directed boundary link, the holds of {@code rank} and of the more urgent ranks. */
    long[] sumHeldKbps(int rank) {
        long[] availableKbps = allocator.copyAvailableKbps(rank);
        return IntStream.range(0, availableKbps.length)
                .mapToLong(link -> plan.overlay.ledger.getResidualsKbps()[link] - availableKbps[link])
                .toArray();
    }

    /** Starts up to {@code maxStartCount} queued entries, and returns their number. No hold may be released later in this step. */
    int advanceDemands(int maxStartCount, long nowNs) {
        installingEntries.drainDue(nowNs, entry -> verifyEntry(entry, nowNs));
        plan.overlay.ledger.followBase();
        long[] residualsKbps = plan.overlay.ledger.getResidualsKbps();
        plan.holds
                .findExcess(link -> residualsKbps[link], nowNs)
                .forEach(entry -> restartEntry(entry, Entry.NO_DOMAIN));
        if (nowNs >= nextScanNs) {
            nextScanNs = nowNs + SCAN_INTERVAL_NS;
            refusals.scanRefusals(MAX_RETRY_COUNT - retriedDemands.size(), nowNs);
        }
        while (!deferredActions.isEmpty()) {
            deferredActions.remove().run();
        }
        startCount = 0;
        allocator.advanceDemands(plan.overlay::getView, plan.isPopulated() ? maxStartCount : 0, nowNs);
        return startCount;
    }

    @Override
    public @Nullable Negotiation startDemand(EntryDemand demand, long nowNs) {
        Flow flow = demand.entry.flow;
        int domain = isAvoided(flow.source.getDomain(), nowNs) ? flow.source.getDomain() : flow.destination.getDomain();
        if (isAvoided(domain, nowNs)) {
            postponeEntry(demand.entry, domain, postponementNs);
            return null;
        }
        startCount++;
        runningDemands.add(demand);
        return createNegotiation(demand, nowNs);
    }

    private boolean isAvoided(int domain, long nowNs) {
        return nowNs < avoidedUntilNs[domain] || !plan.overlay.hasAnswered(domain);
    }

    private Negotiation createNegotiation(EntryDemand demand, long nowNs) {
        BitSet excludedDomains =
                parent.network().addDrainedDomains(parent.trust().getExcludedDomains());
        BitSet avoidedDomains = (BitSet) excludedDomains.clone();
        if (!plan.overlay.isWhatIf) {
            avoidedDomains.or(parent.trust().getLastResorts());
        }
        for (int domain = 0; domain < avoidedUntilNs.length; domain++) {
            if (isAvoided(domain, nowNs)) {
                avoidedDomains.set(domain);
            }
        }
        BitSet avoidedLinks = new BitSet(0);
        avoidedLinks.set(0, parent.topology().getLinkCount(), demand.staysInterior);
        LinkFaults faults = parent.trust().getLinkFaults();
        demand.avoidsFaultyLinks = !demand.admitsFaultyLinks && !demand.staysInterior && faults.hasFaults();
        if (demand.avoidsFaultyLinks) {
            avoidedLinks.or(faults.getFaultyLinks());
        }
        demand.isRestricted =
                demand.staysInterior || demand.avoidsFaultyLinks || !avoidedDomains.equals(excludedDomains);
        Path survivor = demand.entry.sides.get(0).findSurvivor();
        demand.relatedPaths = plan.getRelatedPaths(demand.entry);
        demand.seenVersion = parent.changes().getVersion();
        Negotiation negotiation = new Negotiation(
                demand.entry.flow.getSpec(),
                new Negotiation.Options(
                        survivor == null ? List.of() : List.of(survivor.getRecord()),
                        // Only its domain knows the shared SRLGs of a path that the domain placed.
                        survivor != null && (survivor.isPlacedHere() || demand.staysInterior)
                                ? survivor.getRecord()
                                : null,
                        demand.isSinglePath,
                        avoidedDomains,
                        avoidedLinks,
                        survivor != null),
                demand.ignoresGroupSrlgs ? demand.relatedPaths.ignoreGroupSrlgs() : demand.relatedPaths);
        negotiation.requestConditions();
        if (demand.relief != null) {
            negotiation.assumePremises(demand.relief.shortage());
        }
        return negotiation;
    }

    @Override
    public void onFinished(EntryDemand demand, Step step, long nowNs) {
        Entry entry = demand.entry;
        if (demand.relief != null) {
            onRetryFinished(demand, step, nowNs);
        } else if (defersResults) {
            deferredActions.add(() -> {
                if (demand == entry.demand) {
                    onFinished(demand, step, parent.getTimeNs());
                }
            });
        } else if (demand.isProvisional) {
            restartEntry(entry, Entry.NO_DOMAIN);
        } else if (!demand.relatedPaths.equals(plan.getRelatedPaths(entry))) {
            // Another member of its group has new paths.
            allocator.beginNegotiation(demand, createNegotiation(demand, nowNs));
        } else if (step instanceof Step.Agreed agreed) {
            applyAgreement(demand, agreed, nowNs);
        } else if (step instanceof Step.Invalid invalid) {
            parent.trust().quarantine(invalid.domain(), invalid.kind(), invalid.detail());
            onDomainAbsent(demand, invalid.domain(), nowNs);
        } else if (step instanceof Step.Refused refused && !widenSearch(demand, refused, nowNs)) {
            applyRefusal(demand, refused, nowNs);
        }
    }

    private void onRetryFinished(EntryDemand demand, Step step, long nowNs) {
        if (!(step instanceof Step.Refused refused && isProof(refused))) {
            replaceRefusal(demand);
        } else if (retriedDemands.remove(demand)) {
            watchRefusal(demand, refused, nowNs);
        }
    }

    /** Has the entry of a retried {@code demand} negotiated anew, with holds. */
    private void replaceRefusal(EntryDemand demand) {
        deferredActions.add(() -> {
            if (retriedDemands.contains(demand)) {
                discardResult(demand.entry, Entry.ANY_DOMAIN);
                resumeEntry(demand.entry);
            }
        });
    }

    private static boolean isProof(Step.Refused refused) {
        RefusalReason reason = refused.refusal().getReason();
        return reason != RefusalReason.DOMAIN_UNAVAILABLE && reason != RefusalReason.SEARCH_LIMIT;
    }

    private void watchRefusal(EntryDemand demand, Step.Refused refused, long nowNs) {
        long lifetimeNs = parent.environment().getRandom().nextLong(REFUSAL_LIFETIME_NS / 2, REFUSAL_LIFETIME_NS);
        refusals.watchRefusal(demand, refused, demand.seenVersion, lifetimeNs, RefusalWatch.Relief.NONE, nowNs);
    }

    private void applyAgreement(EntryDemand demand, Step.Agreed agreed, long nowNs) {
        Entry entry = demand.entry;
        endNegotiation(demand, Entry.State.VERIFYING);
        entry.blamedDomain = Entry.NO_DOMAIN;
        entry.plannedNs = nowNs;
        plan.setResult(entry, agreed, demand.key, demand.getDomains(), nowNs);
        allocator.reduceHolds(demand, entry.getLinks());
        installingEntries.add(entry, nowNs);
        if (exclusions != null && exclusions.isViolatedBy(entry)) {
            restartEntry(entry, Entry.ANY_DOMAIN);
        }
    }

    /** Returns whether {@code demand} searches again, with fewer restrictions. */
    private boolean widenSearch(EntryDemand demand, Step.Refused refused, long nowNs) {
        if (demand.staysInterior) {
            demand.staysInterior = false;
        } else if (demand.avoidsFaultyLinks) {
            demand.admitsFaultyLinks = true;
        } else if (refused.hasReachedLimit() && allocator.extendLimits(demand)) {
            return true;
        } else if (!demand.ignoresGroupSrlgs
                && !demand.relatedPaths.groupPaths().isEmpty()
                && demand.getRank() == demand.entry.rank
                && !demand.entry.hasSurvivor) {
            demand.entry.refusal = Objects.requireNonNullElse(demand.entry.refusal, refused.refusal());
            demand.ignoresGroupSrlgs = true;
        } else {
            return false;
        }
        allocator.beginNegotiation(demand, createNegotiation(demand, nowNs));
        return true;
    }

    private void applyRefusal(EntryDemand demand, Step.Refused refused, long nowNs) {
        Entry entry = demand.entry;
        if (!plan.overlay.isWhatIf && !isProof(refused)) {
            postponeEntry(entry, Entry.ANY_DOMAIN, postponementNs);
            return;
        }
        entry.refusal = entry.hasSurvivor ? FlowRules.toDiversityRefusal(refused.refusal()) : refused.refusal();
        endNegotiation(demand, Entry.State.READY);
        watchRefusal(demand, refused, nowNs);
        if (demand.getRank() != entry.rank) {
            demandsByKey.remove(demand.key);
            entry.pairDemand = demand;
            submitEntry(entry, true);
        }
    }

    @Override
    public void onDomainAbsent(EntryDemand demand, int domain, long nowNs) {
        avoidedUntilNs[domain] = nowNs + postponementNs;
        if (demand.relief != null) {
            replaceRefusal(demand);
        } else {
            restartEntry(demand.entry, domain);
        }
    }

    @Override
    public boolean lacksPaths(EntryDemand demand) {
        return false;
    }

    @Override
    public boolean isBlocked(EntryDemand demand) {
        return false;
    }

    @Override
    public boolean isAwaitingChild(EntryDemand demand, Refusal refusal, long nowNs) {
        return false;
    }

    @Override
    public int onRefusalFinal(EntryDemand demand, Refusal refusal) {
        return demand.getRank();
    }

    @Override
    public void onRelieved(EntryDemand demand, RefusalWatch.Relief relief) {
        if (demand == demand.entry.demand || demand == demand.entry.pairDemand) {
            demand.relief = relief;
            retriedDemands.add(demand);
            allocator.beginNegotiation(demand, createNegotiation(demand, parent.getTimeNs()));
        }
    }

    void checkTimeouts(long nowNs) {
        for (EntryDemand demand : ImmutableList.copyOf(Iterables.concat(runningDemands, retriedDemands))) {
            int domain = parent.deadlines().getWaitNs(demand.getRoundStartNs())
                            > parent.getSettings().endpointTimeoutNs()
                    ? demand.findOutstandingDomain(candidate -> true)
                    : -1;
            if (domain >= 0) {
                onDomainAbsent(demand, domain, nowNs);
            }
        }
        verifier.repeatProbes(nowNs);
        while (!postponements.isEmpty() && postponements.element().resumeNs() <= nowNs) {
            Entry entry = postponements.remove().entry();
            if (plan.hasEntry(entry) && entry.state == Entry.State.IDLE) {
                resumeEntry(entry);
            }
        }
    }

    private void verifyEntry(Entry entry, long nowNs) {
        for (Route route : entry.newRoutes) {
            if (!route.isVerified()) {
                verifier.verifyRoute(route, entry, nowNs);
            }
        }
        markReadyIfVerified(entry);
    }

    private void markReadyIfVerified(Entry entry) {
        if (isWaiting(entry) && Arrays.stream(entry.newRoutes).allMatch(Route::isVerified)) {
            plan.setState(entry, Entry.State.READY);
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
            if (nowNs - entry.plannedNs < postponementNs) {
                verifier.verifyRoute(route, entry, nowNs);
            } else if (isWaiting(entry)) {
                restartEntry(entry, Entry.ANY_DOMAIN);
            }
        }
    }
}
