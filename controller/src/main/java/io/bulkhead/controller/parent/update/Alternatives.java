package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.Negotiation;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.allocation.Allocator;
import io.bulkhead.controller.parent.allocation.Demand;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;

/**
 * Searches for paths around the late domains of an update, while that goes on. The search holds nothing. Only one that
 * succeeds ends the update, so a deadline never cancels the only attempt that can install a flow.
 */
final class Alternatives implements Allocator.Listener<Alternatives.Search> {
    static final int LATE_REGION_PENALTY = FailureHistory.DEADLINE_PENALTY * 3 / 4;

    /** Between the keys of flows and those of operators' dry runs, so that a child replaces no hold of the update. */
    private static final long FIRST_KEY = 3L << 60;

    static final class Search extends Demand {
        final Update update;

        /** What the remaining negotiations avoid: all late domains, and then each. */
        final List<BitSet> avoidedSets = new ArrayList<>();

        /** The domains that have not answered this search in time. */
        final BitSet silentDomains = new BitSet(0);

        /** It admits every other last resort, and one path suffices for a flow that has none. */
        final boolean isExhaustive;

        Search(Update update, long key, boolean isExhaustive) {
            super(
                    key,
                    update.spec.getBidirectional() ? key + 1 : 0,
                    update.spec.getBandwidthKbps(),
                    update.demand.getRank(),
                    update.flow.source.getDomain(),
                    update.flow.destination.getDomain());
            this.update = update;
            this.isExhaustive = isExhaustive;
        }

        @Override
        protected void configureReserve(Reserve.Builder reserve) {
            update.demand.configureReserve(reserve);
        }

        @Override
        protected boolean isDryRun() {
            return true;
        }

        boolean isObsolete() {
            return update.getPhase().isFinal() || update.generation != update.task.generation;
        }
    }

    private final EngineContext context;
    private final ActiveUpdates updates;
    private final ObjIntConsumer<Update> neededDomainListener;
    private final Allocator<Search> allocator;
    private final List<Search> searches = new ArrayList<>();
    private long nextKey = FIRST_KEY;

    /** {@code neededDomainListener} takes an update whose flow has no paths without a child, and that child. */
    Alternatives(EngineContext context, ActiveUpdates updates, ObjIntConsumer<Update> neededDomainListener) {
        this.neededDomainListener = neededDomainListener;
        this.context = context;
        this.updates = updates;
        allocator = new Allocator<>(context.parent, context.parent.ledger(), this);
    }

    /** {@code lateDomains} are transit children of the update. */
    void beginSearch(Update update, BitSet lateDomains) {
        beginSearch(update, lateDomains, false);
    }

    /** Finds out whether the flow can do without {@code domain}, a transit child or a domain in a region, which has used up its deadline. */
    void beginExhaustiveSearch(Update update, int domain, long nowNs) {
        update.overdueDomain = domain;
        update.overdueSearchNs = nowNs;
        BitSet domains = new BitSet();
        domains.set(domain);
        beginSearch(update, domains, true);
    }

    private void beginSearch(Update update, BitSet lateDomains, boolean isExhaustive) {
        Search search = new Search(update, nextKey += 2, isExhaustive);
        search.avoidedSets.add(lateDomains);
        for (int domain : lateDomains.cardinality() > 1 ? lateDomains.stream().toArray() : new int[0]) {
            BitSet single = new BitSet();
            single.set(domain);
            search.avoidedSets.add(single);
        }
        update.alternative = Update.Alternative.SOUGHT;
        searches.add(search);
        beginNegotiation(search);
    }

    private void beginNegotiation(Search search) {
        Update update = search.update;
        BoundaryTopology topology = context.parent.topology();
        Negotiation.Options options = Objects.requireNonNull(update.options);
        BitSet avoided = search.isExhaustive
                ? findUselessDomains(update)
                : (BitSet) options.avoidedDomains().clone();
        avoided.or(search.avoidedSets.get(0));
        avoided.or(search.silentDomains);
        List<PathRecord> heldPaths = new ArrayList<>(options.heldPaths());
        update.newPaths.stream()
                .filter(path -> path.direction == update.flow)
                .map(Path::getRecord)
                .forEach(heldPaths::add);
        allocator.endDemand(search);
        allocator.beginNegotiation(
                search,
                new Negotiation(
                        ExclusionPolicy.excludeMembers(update.getSearchedSpec(), avoided, topology),
                        new Negotiation.Options(
                                heldPaths,
                                options.survivor(),
                                options.singlePath() || (search.isExhaustive && update.flow.lacksUsablePath()),
                                avoided.get(0, topology.getDomainCount()),
                                options.avoidedLinks(),
                                options.keepsReservations()),
                        GroupMembers.selectRelatedPaths(update)));
    }

    /** A flow does not return to a domain that has used up a deadline, for one that is overdue for the first time. */
    private BitSet findUselessDomains(Update update) {
        BitSet domains = update.exclusions.copyExcludedDomains();
        if (FailureHistory.getPenalty(update.flow, update.overdueDomain) == 0) {
            FailureHistory.listPenalizedDomains(update.flow)
                    .filter(domain -> !context.parent.topology().isMember(domain)
                            && FailureHistory.getPenalty(update.flow, domain) >= FailureHistory.DEADLINE_PENALTY)
                    .forEach(domains::set);
        }
        return domains;
    }

    /** Each domain has a quarter of a deadline for a round, since the flow has had a whole one already. */
    void expireRounds(long nowNs) {
        removeEndedSearches();
        for (Search search : searches) {
            int domain = search.findOutstandingDomain(other -> !search.update.flow.hasEndpointIn(other));
            if (domain >= 0
                    && updates.computePenalty(nowNs - search.getRoundStartNs()) >= FailureHistory.LAST_RESORT_PENALTY) {
                onDomainAbsent(search, domain, nowNs);
            }
        }
    }

    private void removeEndedSearches() {
        searches.stream().filter(Search::isObsolete).forEach(allocator::endDemand);
        searches.removeIf(search -> search.isObsolete() || search.update.alternative != Update.Alternative.SOUGHT);
    }

    boolean advanceSearches(long nowNs) {
        if (!searches.isEmpty()) {
            // An update that the last step has refused can configure no further round.
            removeEndedSearches();
        }
        return !searches.isEmpty() && allocator.advanceDemands(context.parent.network()::getView, 0, nowNs);
    }

    @Override
    public void onDomainAbsent(Search search, int domain, long nowNs) {
        if (search.silentDomains.get(domain) || search.update.flow.hasEndpointIn(domain)) {
            search.update.alternative = Update.Alternative.UNKNOWN;
        } else {
            search.silentDomains.set(domain);
            beginNegotiation(search);
        }
    }

    @Override
    public void onFinished(Search search, Step step, long nowNs) {
        Update update = search.update;
        if (search.isObsolete()) {
            return;
        }
        if (step instanceof Step.Agreed) {
            search.silentDomains.or(search.avoidedSets.get(0));
            search.silentDomains.stream()
                    .forEach(domain -> FailureHistory.recordInterruption(
                            update.flow,
                            domain,
                            Math.max(FailureHistory.LAST_RESORT_PENALTY, update.getPenalty(domain)),
                            nowNs));
            if (search.isExhaustive) {
                FailureHistory.exhaustDeadline(update.flow, update.overdueDomain, nowNs);
            }
            int stalling = updates.findStallingDomain(update, nowNs);
            if (stalling >= 0 && search.silentDomains.get(stalling)) {
                updates.markIfIdle(update, stalling, LATE_REGION_PENALTY, nowNs);
            }
            context.schedule.invalidateFlow(update.flow);
        } else if (step instanceof Step.Invalid invalid) {
            context.parent.trust().quarantine(invalid.domain(), invalid.kind(), invalid.detail());
            onDomainAbsent(search, invalid.domain(), nowNs);
        } else if (search.avoidedSets.size() > 1) {
            search.avoidedSets.remove(0);
            beginNegotiation(search);
        } else {
            // Until they are paths, the update's own holds cannot be credited, and may be what the search lacked.
            boolean mayLackOwnHolds =
                    update.isNegotiating() && step instanceof Step.Refused refused && refused.capacityLimited();
            boolean hasOmittedPaths = search.isExhaustive
                    && (!search.silentDomains.isEmpty()
                            || update.exclusions.avoidsLinksOrMembers()
                            || GroupMembers.mayIgnoreSrlgs(update));
            update.alternative =
                    mayLackOwnHolds || hasOmittedPaths ? Update.Alternative.UNKNOWN : Update.Alternative.NONE;
            if (search.isExhaustive && update.alternative == Update.Alternative.NONE) {
                update.neededDomain = update.overdueDomain;
                neededDomainListener.accept(update, context.parent.topology().getOwner(update.neededDomain));
            } else if (search.isExhaustive && context.parent.topology().isMember(update.overdueDomain)) {
                // The next update tries every level of its exclusions.
                FailureHistory.exhaustDeadline(update.flow, update.overdueDomain, nowNs);
                context.schedule.invalidateFlow(update.flow);
            }
        }
    }
}
