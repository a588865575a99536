package io.bulkhead.controller.parent.operations;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.DiversityGroup;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Placement;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.ReserveReply;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.Negotiation;
import io.bulkhead.routing.RelatedPaths;
import io.bulkhead.routing.Step;
import io.bulkhead.routing.TopologyView;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Negotiates paths for requests that are only tried. The domains answer as for any flow, but nothing is held. */
final class DryRuns {
    /** Above every flow's key, so that a domain credits and releases nothing of a real flow. */
    private static final long FIRST_KEY = 1L << 62;

    private static final class DryRun {
        final long key;
        final FlowSpec spec;
        final List<PathRecord> heldPaths;
        final RelatedPaths relatedPaths;
        final Consumer<Placement> onResult;
        final BitSet awaitedDomains = new BitSet();
        Negotiation negotiation;
        long requestId;
        long askedNs;

        /** Set while a single path is sought for a local flow, which is enough if its endpoints share a switch. */
        @Nullable
        Refusal pairRefusal;

        /** Written by a worker, and read after its completion has been handed back. */
        @Nullable
        Step step;

        DryRun(
                long key,
                FlowSpec spec,
                List<PathRecord> heldPaths,
                RelatedPaths relatedPaths,
                BitSet avoidedDomains,
                Consumer<Placement> onResult) {
            this.key = key;
            this.spec = spec;
            this.heldPaths = heldPaths;
            this.relatedPaths = relatedPaths;
            this.onResult = onResult;
            negotiation = createNegotiation(avoidedDomains);
        }

        Negotiation createNegotiation(BitSet avoidedDomains) {
            return new Negotiation(
                    spec,
                    new Negotiation.Options(heldPaths, null, pairRefusal != null, avoidedDomains, new BitSet()),
                    relatedPaths);
        }
    }

    private final Environment environment;
    private final BoundaryTopology topology;
    private final AbstractNetwork network;
    private final BoundaryLedger ledger;
    private final Children children;
    private final Supplier<BitSet> avoidedDomains;
    private final Long2ObjectMap<DryRun> runs = new Long2ObjectLinkedOpenHashMap<>();
    private long nextKey = FIRST_KEY;

    DryRuns(
            Environment environment,
            BoundaryTopology topology,
            AbstractNetwork network,
            BoundaryLedger ledger,
            Children children,
            Supplier<BitSet> avoidedDomains) {
        this.environment = environment;
        this.topology = topology;
        this.network = network;
        this.ledger = ledger;
        this.children = children;
        this.avoidedDomains = avoidedDomains;
    }

    int getCount() {
        return runs.size();
    }

    /** {@code spec} is valid. If it would replace {@code stored}, it may use that flow's reservations. */
    void startRun(FlowSpec spec, @Nullable Flow stored, @Nullable DiversityGroup group, Consumer<Placement> onResult) {
        List<PathRecord> heldPaths = new ArrayList<>();
        if (stored != null && stored.getSpec().getSource().equals(spec.getSource())) {
            stored.getPaths().forEach(path -> heldPaths.add(path.record));
        }
        DryRun run = new DryRun(
                nextKey++, spec, heldPaths, FlowRules.getRelatedPaths(stored, group), avoidedDomains.get(), onResult);
        runs.put(run.key, run);
        searchPaths(run);
    }

    void onReply(Child child, ReserveReply reply) {
        DryRun run = runs.get(reply.getFlowKey());
        if (run != null && run.requestId == reply.getRequestId() && run.awaitedDomains.get(child.number)) {
            run.negotiation.addAnswer(child.number, reply.getAnswer());
            run.awaitedDomains.clear(child.number);
            if (run.awaitedDomains.isEmpty()) {
                searchPaths(run);
            }
        }
    }

    void expireRuns(long nowNs) {
        for (DryRun run : List.copyOf(runs.values())) {
            if (!run.awaitedDomains.isEmpty()
                    && nowNs - run.askedNs > environment.getSettings().endpointTimeoutNs()) {
                blameDomain(run, run.awaitedDomains.nextSetBit(0), "does not answer in time");
            }
        }
    }

    private void searchPaths(DryRun run) {
        TopologyView view = network.getView();
        long[] residualsKbps = ledger.copyResidualsKbps();
        environment.runOnWorker(() -> run.step = run.negotiation.advance(view, residualsKbps), () -> applyStep(run));
    }

    private void applyStep(DryRun run) {
        if (run.step instanceof Step.Ask ask) {
            sendRequests(run, ask);
        } else if (run.step instanceof Step.Invalid invalid) {
            blameDomain(run, invalid.domain(), "gave an invalid answer");
        } else if (run.step instanceof Step.Agreed agreed
                && (run.pairRefusal == null || agreed.newPaths().get(0).getLatencyUs() == 0)) {
            endRun(run, Placement.newBuilder().addAllPaths(agreed.newPaths()));
        } else if (run.pairRefusal != null) {
            endRun(run, Placement.newBuilder().setRefusal(run.pairRefusal));
        } else if (run.step instanceof Step.Refused refused) {
            refusePair(run, refused.refusal());
        }
    }

    private void refusePair(DryRun run, Refusal refusal) {
        int sourceDomain = topology.getEndpoint(run.spec.getSource()).getDomain();
        if (run.spec.getDiversityCount() > 0
                && sourceDomain
                        == topology.getEndpoint(run.spec.getDestination()).getDomain()) {
            run.pairRefusal = refusal;
            run.negotiation = run.createNegotiation(avoidedDomains.get());
            searchPaths(run);
        } else {
            endRun(run, Placement.newBuilder().setRefusal(refusal));
        }
    }

    private void sendRequests(DryRun run, Step.Ask ask) {
        run.requestId--;
        run.askedNs = environment.getTimeNs();
        for (Step.DomainRequest request : ask.requests()) {
            run.awaitedDomains.set(request.domain());
            Session session = children.findSession(request.domain());
            if (session != null) {
                session.getOutbox()
                        .addReserves(Reserve.newBuilder()
                                .setFlowKey(run.key)
                                .setRequestId(run.requestId)
                                .setRequest(request.request())
                                .setDryRun(true));
            }
        }
    }

    private void blameDomain(DryRun run, int domain, String problem) {
        Refusal.Builder refusal = Refusal.newBuilder()
                .setReason(RefusalReason.DOMAIN_UNAVAILABLE)
                .setDetail("domain " + children.getChild(domain).id + " " + problem);
        endRun(run, Placement.newBuilder().setRefusal(refusal));
    }

    private void endRun(DryRun run, Placement.Builder placement) {
        runs.remove(run.key);
        run.onResult.accept(placement.build());
    }
}
