package io.bulkhead.allocation;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.bulkhead.allocation.SimulatedNetwork.Outcome;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.allocation.ReserveWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Allocates many flows at once over a {@link SimulatedNetwork}. In each round the parent searches all of them in rank order, and
 * then the domains answer. It revokes no hold.
 */
final class LockstepAllocator implements BlockSearch.Driver<LockstepAllocator.Flow> {
    private static final Comparator<Flow> RANK_ORDER = Comparator.comparingInt((Flow flow) -> flow.rank)
            .thenComparingInt(flow -> flow.bandwidthKbps)
            .thenComparingInt(flow -> flow.index);

    private static final BitSet NO_BITS = new BitSet();

    static final class Flow {
        final int index;
        final FlowSpec spec;
        final int priority;
        final int bandwidthKbps;
        List<FlatPath> paths = List.of();

        @Nullable
        Refusal refusal;

        int roundCount;
        private int rank;
        private List<FlatPath> earlierPaths = List.of();
        private Negotiation negotiation;
        private SimulatedNetwork.Holds holds;
        private Step step;

        Flow(int index, FlowSpec spec) {
            this.index = index;
            this.spec = spec;
            priority = spec.getPriority();
            bandwidthKbps = spec.getBandwidthKbps();
        }
    }

    final List<Flow> flows = new ArrayList<>();

    /** Of the latest allocation: the time of the parent in each round, by {@link #clock}. */
    final List<Long> roundTimesNs = new ArrayList<>();

    LongSupplier clock = System::nanoTime;
    long requestCount;
    long nodeCount;
    long contentionCount;

    private final SimulatedNetwork simulation;
    private final BlockSearch<Flow> search;
    private final PriorityQueue<Flow> contended = new PriorityQueue<>(RANK_ORDER);
    private final List<Flow> advanced = new ArrayList<>();

    /** By domain. Nothing reads the batches, but their encoding belongs to the parent's time. */
    private final ReserveWriter[] writers;

    private List<Flow> pending = List.of();
    private int pendingIndex;

    LockstepAllocator(SimulatedNetwork simulation, List<FlowSpec> specs, UnaryOperator<Runnable> forkTask) {
        this.simulation = simulation;
        writers = new ReserveWriter[simulation.domains.size()];
        // As on the wire, equal answers are one object.
        Interner<LegAnswer> answers = Interners.newStrongInterner();
        simulation.answerFilter = (domain, answer) ->
                answers.intern(answer.toBuilder().clearFreeKbps().build());
        search = new BlockSearch<>(this, forkTask);
        specs.forEach(spec -> flows.add(new Flow(flows.size(), spec)));
    }

    /** Releases the paths over failed links, and returns their flows. */
    List<Flow> releaseBrokenPaths() {
        List<Flow> affected = new ArrayList<>();
        for (Flow flow : flows) {
            List<FlatPath> survivors = flow.paths.stream()
                    .filter(path -> path.links().stream().noneMatch(link -> simulation.failedLinks.get(link >> 1)))
                    .toList();
            if (survivors.size() < flow.paths.size()) {
                setPaths(flow, survivors);
                affected.add(flow);
            }
        }
        return affected;
    }

    /** A refusal may rest on holds that were later released. */
    void retryRefusals(List<Flow> demands) {
        allocateFlows(listRefused(demands));
    }

    /** Returns the number of refused {@code demands} that fit without the new paths of the less urgent ones. It removes those paths. */
    int countInversions(List<Flow> demands) {
        int count = 0;
        for (List<Flow> ranked : demands.stream()
                .collect(Collectors.groupingBy(flow -> -flow.rank, TreeMap::new, Collectors.toList()))
                .values()) {
            for (Flow flow : listRefused(ranked)) {
                count += simulation.routeFlow(flow.spec, flow.paths, null).refusal() == null ? 1 : 0;
            }
            ranked.forEach(flow -> setPaths(flow, flow.earlierPaths));
        }
        return count;
    }

    static List<Flow> listRefused(List<Flow> demands) {
        return demands.stream().filter(flow -> flow.refusal != null).toList();
    }

    void allocateFlows(List<Flow> demands) {
        roundTimesNs.clear();
        requestCount = 0;
        nodeCount = 0;
        for (Flow flow : demands) {
            flow.earlierPaths = flow.paths;
            flow.rank = (flow.paths.isEmpty() ? 0 : 8) + 7 - flow.priority;
        }
        pending = new ArrayList<>(demands);
        pending.sort(RANK_ORDER);
        pending.removeIf(this::placeLocally);
        simulation.getView();
        while (!pending.isEmpty()) {
            simulation.reportCuts();
            long startNs = clock.getAsLong();
            pendingIndex = 0;
            Arrays.setAll(writers, domain -> new ReserveWriter());
            search.runSearches(Integer.MAX_VALUE);
            roundTimesNs.add(clock.getAsLong() - startNs);
            answerRound();
        }
    }

    private boolean placeLocally(Flow flow) {
        flow.roundCount = 0;
        flow.refusal = null;
        flow.negotiation = null;
        flow.holds = simulation.new Holds(flow.spec);
        Outcome local = simulation.routeLocally(flow.spec, flow.paths, Iterables.getFirst(flow.paths, null));
        if (local == null || local.refusal() != null) {
            return false;
        }
        setPaths(flow, local.paths());
        return true;
    }

    private void answerRound() {
        advanced.sort(RANK_ORDER);
        pending = new ArrayList<>();
        for (Flow flow : advanced) {
            if (flow.step instanceof Step.Ask ask) {
                flow.holds.releaseLegs(ask);
                pending.add(flow);
            } else {
                finishFlow(flow);
            }
        }
        advanced.clear();
        for (Flow flow : pending) {
            flow.roundCount++;
            requestCount += ((Step.Ask) flow.step).requests().size();
            flow.holds.answerRequests((Step.Ask) flow.step, flow.negotiation);
        }
    }

    private void finishFlow(Flow flow) {
        flow.holds.releaseAll();
        if (flow.step instanceof Step.Agreed agreed) {
            List<FlatPath> paths = new ArrayList<>(agreed.keepsSurvivor() ? flow.paths : List.of());
            agreed.newPaths().forEach(record -> paths.add(simulation.flattenPath(flow.spec, record)));
            setPaths(flow, paths);
        } else {
            flow.refusal = ((Step.Refused) flow.step).refusal();
        }
        flow.negotiation = null;
        flow.step = null;
    }

    private void setPaths(Flow flow, List<FlatPath> paths) {
        flow.paths.forEach(path -> simulation.applyReservation(flow.spec, path, -1));
        flow.paths = paths;
        paths.forEach(path -> simulation.applyReservation(flow.spec, path, 1));
    }

    @Override
    public List<Flow> pollDemands(int maxCount) {
        List<Flow> block = new ArrayList<>(maxCount);
        while (block.size() < maxCount && (!contended.isEmpty() || pendingIndex < pending.size())) {
            block.add(contended.isEmpty() ? pending.get(pendingIndex++) : contended.remove());
        }
        return block;
    }

    @Override
    public ToIntFunction<Flow> createSearcher(List<Flow> block) {
        TopologyView view = simulation.getView();
        long[] residualsKbps = simulation.boundaryResidualsKbps.clone();
        CutLedger.Snapshot cuts = simulation.cutLedger.createSnapshot();
        return flow -> {
            if (flow.negotiation == null) {
                List<PathRecord> held = List.copyOf(Lists.transform(flow.paths, FlatPath::record));
                flow.negotiation = new Negotiation(
                        flow.spec,
                        new Negotiation.Options(held, Iterables.getFirst(held, null), false, NO_BITS, NO_BITS));
            }
            flow.negotiation.setCuts(cuts);
            flow.step = flow.negotiation.advance(view, residualsKbps);
            return flow.negotiation.getLastNodeCount();
        };
    }

    @Override
    public void admitDemand(Flow flow) {
        nodeCount += flow.negotiation.getLastNodeCount();
        if (flow.step instanceof Step.Ask ask) {
            if (!simulation.cutLedger.hasRoom(ask.charge()) || !flow.holds.tryHoldLinks(ask, flow.paths)) {
                contentionCount++;
                contended.add(flow);
                flow.negotiation.discardHolds();
                flow.negotiation.recordContention(simulation.boundaryResidualsKbps);
                return;
            }
            simulation.cutLedger.addCharge(ask.charge(), 0);
            ReserveWriter.Header header =
                    new ReserveWriter.Header(Reserve.newBuilder().setFlowKey(flow.index));
            ask.requests().forEach(request -> writers[request.domain()].addRequest(header, request.packed()));
        }
        advanced.add(flow);
    }
}
