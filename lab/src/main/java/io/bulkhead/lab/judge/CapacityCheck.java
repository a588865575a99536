package io.bulkhead.lab.judge;

import com.google.common.primitives.Ints;
import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.lab.judge.FlowHistory.Revision;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.model.FlowSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * No link carries more than its capacity: of active paths at any instant, and of active and standby paths at time 0 and
 * at the end. In doubt a path counts with the least bandwidth that it may have, and only up to its first failed link.
 */
final class CapacityCheck {
    private static final int[] NO_ARCS = {};

    @SuppressWarnings("ArrayRecordComponent")
    private record LoadChange(long timeUs, int[] arcs, long bandwidthKbps) {}

    private final Run run;
    private final FlatNetwork network;
    private final long[] linkEventTimesUs;

    CapacityCheck(Run run) {
        this.run = run;
        network = run.network();
        linkEventTimesUs = LongStream.concat(
                        run.faults().streamTimesUs(Action.Cut.class),
                        run.faults().streamTimesUs(Action.Repair.class))
                .toArray();
    }

    void check() {
        checkActiveLoad();
        LongStream.of(0, run.endUs()).parallel().forEach(this::checkReservations);
    }

    private void checkActiveLoad() {
        List<LoadChange> changes = run.listDirections().parallelStream()
                .flatMap(flow -> listLoadChanges(flow).stream())
                .sorted(Comparator.comparingLong(LoadChange::timeUs).thenComparingLong(LoadChange::bandwidthKbps))
                .toList();
        long[] loadsKbps = new long[network.getArcCount()];
        BitSet reportedArcs = new BitSet();
        // At one instant the decreases come first, so no partial sum exceeds the true load.
        for (LoadChange change : changes) {
            for (int arc : change.arcs()) {
                loadsKbps[arc] += change.bandwidthKbps();
                if (loadsKbps[arc] > network.getCapacityKbps(arc) && !reportedArcs.get(arc)) {
                    reportedArcs.set(arc);
                    reportOverload(Violation.ACTIVE_OVERLOAD, arc, loadsKbps[arc], change.timeUs());
                }
            }
        }
    }

    private List<LoadChange> listLoadChanges(FlowHistory flow) {
        LongStream.Builder timesUs = LongStream.builder();
        Arrays.stream(linkEventTimesUs).forEach(timesUs);
        flow.getTables().forEach(table -> timesUs.add(table.startUs()));
        for (Revision revision : flow.getRevisions()) {
            timesUs.add(revision.fromUs()).add(Math.min(revision.untilUs(), run.endUs()));
        }
        List<LoadChange> changes = new ArrayList<>();
        int[] previousArcs = NO_ARCS;
        long previousKbps = 0;
        for (long timeUs : timesUs.build().sorted().toArray()) {
            int[] arcs = NO_ARCS;
            for (TracedPath active : flow.getTableAt(timeUs).listActivePaths()) {
                arcs = Ints.concat(arcs, getLoadedArcs(active, timeUs));
            }
            long bandwidthKbps = arcs.length == 0 ? 0 : getLeastBandwidthKbps(flow, timeUs);
            if (bandwidthKbps != previousKbps || !Arrays.equals(arcs, previousArcs)) {
                changes.add(new LoadChange(timeUs, previousArcs, -previousKbps));
                changes.add(new LoadChange(timeUs, arcs, bandwidthKbps));
                previousArcs = arcs;
                previousKbps = bandwidthKbps;
            }
        }
        return changes;
    }

    private void checkReservations(long timeUs) {
        long[] loadsKbps = new long[network.getArcCount()];
        for (FlowHistory flow : run.listDirections()) {
            for (TracedPath path : flow.getTableAt(timeUs).getPaths()) {
                long bandwidthKbps = getLeastBandwidthKbps(flow, timeUs);
                for (int arc : getLoadedArcs(path, timeUs)) {
                    loadsKbps[arc] += bandwidthKbps;
                }
            }
        }
        for (int arc = 0; arc < loadsKbps.length; arc++) {
            if (loadsKbps[arc] > network.getCapacityKbps(arc)) {
                reportOverload(Violation.RESERVATION_OVERLOAD, arc, loadsKbps[arc], timeUs);
            }
        }
    }

    private int[] getLoadedArcs(TracedPath path, long timeUs) {
        int[] arcs = path.arcs();
        for (int i = 0; i < arcs.length; i++) {
            if (run.faults().getLinkDown(arcs[i]).overlaps(timeUs, timeUs)) {
                return Arrays.copyOf(arcs, i);
            }
        }
        return arcs;
    }

    /** A compromised domain decides by itself what it transmits. */
    private void reportOverload(Violation kind, int arc, long loadKbps, long timeUs) {
        int sender = network.getTail(arc);
        boolean isCompromised =
                run.faults().getCompromised(network.getDomain(sender)).overlaps(timeUs - Tolerances.GRACE_US, timeUs);
        (isCompromised ? run.undetermined() : run.violations())
                .add(
                        kind,
                        network.getRiskName(FlatNetwork.getLink(arc)) + " from "
                                + network.getNetwork().switches().get(sender).id() + " at "
                                + Durations.format(timeUs) + ": " + loadKbps + " of "
                                + network.getCapacityKbps(arc) + " kbit/s");
    }

    private static long getLeastBandwidthKbps(FlowHistory flow, long timeUs) {
        return flow.getPossibleFlows(timeUs, timeUs).stream()
                .mapToLong(FlowSpec::getBandwidthKbps)
                .min()
                .orElseThrow();
    }
}
