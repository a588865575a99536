package io.bulkhead.controller.parent.operations;

import static io.bulkhead.routing.BoundaryTopology.NO_DOMAIN;

import io.bulkhead.allocation.Negotiation;
import io.bulkhead.allocation.RelatedPaths;
import io.bulkhead.allocation.RelatedPaths.GroupPath;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.allocation.Allocator;
import io.bulkhead.controller.parent.allocation.Demand;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.DiversityGroup;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.model.FlowOverlay;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Placement;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.Ranks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Negotiates paths for requests that are only tried. The domains answer as for any flow, but nothing is held. */
final class DryRuns implements Allocator.Listener<DryRuns.DryRun> {
    /** Above every flow's key, so that a domain credits and releases nothing of a real flow. */
    private static final long FIRST_KEY = 1L << 62;

    static final class DryRun extends Demand {
        final FlowSpec spec;
        final List<PathRecord> heldPaths;
        final RelatedPaths relatedPaths;
        final boolean keepsReservations;
        final Consumer<Placement> onResult;

        /** Set while a single path is sought for a local flow, which is enough if its endpoints share a switch. */
        @Nullable
        Refusal pairRefusal;

        boolean avoidsFaultyLinks;

        DryRun(
                long key,
                FlowSpec spec,
                List<PathRecord> heldPaths,
                RelatedPaths relatedPaths,
                boolean keepsReservations,
                Consumer<Placement> onResult) {
            super(
                    key,
                    spec.getBidirectional() ? key + 1 : 0,
                    spec.getBandwidthKbps(),
                    Ranks.computeRank(Ranks.Urgency.REQUESTED, spec.getPriority()),
                    NO_DOMAIN,
                    NO_DOMAIN);
            this.spec = spec;
            this.heldPaths = heldPaths;
            this.relatedPaths = relatedPaths;
            this.keepsReservations = keepsReservations;
            this.onResult = onResult;
        }

        @Override
        protected boolean isDryRun() {
            return true;
        }

        @Override
        protected void configureReserve(Reserve.Builder reserve) {
            reserve.setAvoidsFaultyLinks(avoidsFaultyLinks);
        }
    }

    private final ParentContext parent;
    private final Supplier<BitSet> avoidedDomains;
    private final Allocator<DryRun> allocator;
    private final List<DryRun> runs = new ArrayList<>();
    private long nextKey = FIRST_KEY;

    DryRuns(ParentContext parent, Supplier<BitSet> avoidedDomains) {
        this.parent = parent;
        this.avoidedDomains = avoidedDomains;
        allocator = new Allocator<>(parent, parent.ledger(), this);
    }

    int getCount() {
        return runs.size();
    }

    /** {@code spec} is valid. If it would replace {@code stored}, it may use that flow's reservations. */
    void startRun(FlowSpec spec, @Nullable Flow stored, @Nullable DiversityGroup group, Consumer<Placement> onResult) {
        List<PathRecord> heldPaths = new ArrayList<>();
        RelatedPaths related = FlowRules.getRelatedPaths(stored, group);
        if (stored != null && FlowOverlay.hasSameMatches(stored.getSpec(), spec)) {
            stored.getPaths().forEach(path -> heldPaths.add(path.getRecord()));
        } else if (stored != null) {
            related = new RelatedPaths(List.of(), related.groupPaths(), listPaths(stored));
        }
        boolean keepsReservations = stored != null && FlowRules.canKeepReservations(stored);
        DryRun run = new DryRun(nextKey, spec, heldPaths, related, keepsReservations, onResult);
        nextKey += 2;
        run.avoidsFaultyLinks = parent.trust().getLinkFaults().hasFaults();
        runs.add(run);
        beginNegotiation(run);
    }

    private static List<GroupPath> listPaths(Flow flow) {
        List<GroupPath> paths = new ArrayList<>();
        for (Flow direction : flow.getDirections()) {
            direction
                    .getPaths()
                    .forEach(path -> paths.add(new GroupPath(
                            direction.source.getDomain(), direction.source.getNumber(), path.getRecord())));
        }
        return paths;
    }

    private void beginNegotiation(DryRun run) {
        Negotiation.Options options = new Negotiation.Options(
                run.heldPaths,
                null,
                run.pairRefusal != null,
                avoidedDomains.get(),
                run.avoidsFaultyLinks ? parent.trust().getLinkFaults().getFaultyLinks() : new BitSet(),
                run.keepsReservations);
        allocator.beginNegotiation(run, new Negotiation(run.spec, options, run.relatedPaths));
    }

    void advanceRuns(long nowNs) {
        for (DryRun run : List.copyOf(runs)) {
            int lateDomain = run.findOutstandingDomain(domain ->
                    nowNs - run.getRoundStartNs() > parent.getSettings().endpointTimeoutNs());
            if (lateDomain >= 0) {
                refuseAsUnavailable(run, lateDomain, "does not answer in time");
            }
        }
        allocator.advanceDemands(parent.network()::getView, 0, nowNs);
    }

    @Override
    public void onDomainAbsent(DryRun run, int domain, long nowNs) {
        beginNegotiation(run);
    }

    @Override
    public void onFinished(DryRun run, Step step, long nowNs) {
        if (step instanceof Step.Invalid invalid) {
            refuseAsUnavailable(run, invalid.domain(), "gave an invalid answer");
        } else if (step instanceof Step.Refused && run.avoidsFaultyLinks) {
            run.avoidsFaultyLinks = false;
            beginNegotiation(run);
        } else if (step instanceof Step.Agreed agreed
                && (run.pairRefusal == null || agreed.newPaths().get(0).getLatencyUs() == 0)) {
            endRun(run, Placement.newBuilder().addAllPaths(agreed.newPaths()));
        } else if (run.pairRefusal != null) {
            endRun(run, Placement.newBuilder().setRefusal(run.pairRefusal));
        } else if (step instanceof Step.Refused refused) {
            refusePair(run, refused.refusal());
        }
    }

    private void refusePair(DryRun run, Refusal refusal) {
        BoundaryTopology topology = parent.topology();
        int sourceDomain = topology.getEndpoint(run.spec.getSource()).getDomain();
        if (run.spec.getDiversityCount() > 0
                && sourceDomain
                        == topology.getEndpoint(run.spec.getDestination()).getDomain()) {
            run.pairRefusal = refusal;
            beginNegotiation(run);
        } else {
            endRun(run, Placement.newBuilder().setRefusal(refusal));
        }
    }

    private void refuseAsUnavailable(DryRun run, int domain, String problem) {
        Refusal.Builder refusal = Refusal.newBuilder()
                .setReason(RefusalReason.DOMAIN_UNAVAILABLE)
                .setDetail("domain " + parent.children().getChild(domain).id + " " + problem);
        endRun(run, Placement.newBuilder().setRefusal(refusal));
    }

    private void endRun(DryRun run, Placement.Builder placement) {
        allocator.endDemand(run);
        runs.remove(run);
        run.onResult.accept(placement.build());
    }
}
