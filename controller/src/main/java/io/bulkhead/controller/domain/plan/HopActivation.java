package io.bulkhead.controller.domain.plan;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.domain.ingress.FlowPath;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.state.UpdatePipeline;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Activate;
import io.bulkhead.protocol.Ready;
import io.bulkhead.replication.Write;
import io.bulkhead.routing.CapacityLedger;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Admits the hop changes of one Activate against the real ledger. The decreases count as free at once, but only those whose
 * capacity is needed go to the switches before Ready.
 */
final class HopActivation {
    private final Interior interior;
    private final UpdatePipeline pipeline;
    private final DataPlane dataPlane;
    private final HopTable hops;
    private final LegTable legs;
    private final CapacityLedger ledger;
    /** By exit port: how much of the broken paths must still be taken off it. */
    private final Int2LongOpenHashMap excessByPort = new Int2LongOpenHashMap();

    private final Collection<FlowPath> withdrawnPaths;

    /** Full ports on which a switch that is not ready may go on using what the parent counts as free. */
    private final IntSet blockedPorts = new IntOpenHashSet();

    /** By directed link: what the decreases free. */
    private final long[] pendingKbps;

    /** By directed link, once all is admitted: how much of the broken paths must still be taken off it. */
    private final long[] excessKbps;

    private final List<HopTable.InstalledHop> loweredHops = new ArrayList<>();
    private final LongArrayList loweredRatesKbps = new LongArrayList();

    /** What the parent counts as freed by each of {@link #loweredHops}. */
    private final LongArrayList freedKbps = new LongArrayList();

    HopActivation(
            DomainContext context,
            HopTable hops,
            Collection<FlowPath> withdrawnPaths,
            Activate activate,
            Ready.Builder ready) {
        this.withdrawnPaths = withdrawnPaths;
        this.hops = hops;
        interior = context.interior;
        pipeline = context.pipeline;
        dataPlane = context.dataPlane;
        legs = context.legs;
        ledger = interior.router.getLedger();
        for (int index = 0; index < Math.min(activate.getFullPortsCount(), activate.getExcessKbpsCount()); index++) {
            excessByPort.put(activate.getFullPorts(index), activate.getExcessKbps(index));
        }
        excessKbps = new long[2 * interior.graph.getLinkCount()];
        pendingKbps = new long[2 * interior.graph.getLinkCount()];
        for (FlowPath path : interior.network.areAllSwitchesReady() ? List.<FlowPath>of() : withdrawnPaths) {
            if (!checkFirstSwitch(path.getLeg())) {
                addToLinks(pendingKbps, path.getLeg(), -path.bandwidthKbps);
            }
        }
        int count =
                Ints.min(activate.getRouteLabelsCount(), activate.getEntryPortsCount(), activate.getChangesKbpsCount());
        for (int index = 0; index < count; index++) {
            int label = activate.getRouteLabels(index);
            if (label < 0 || activate.getChangesKbps(index) < 0) {
                addDecrease(
                        hops.findHop(Math.abs(label), activate.getEntryPorts(index)),
                        label < 0,
                        activate.getChangesKbps(index));
            }
        }
        for (int index = 0; index < count; index++) {
            int label = activate.getRouteLabels(index);
            if (label > 0
                    && !admitHop(
                            hops.findHop(label, activate.getEntryPorts(index)),
                            Math.max(0, activate.getChangesKbps(index)))) {
                ready.addRejectedLabels(label);
            }
        }
    }

    private void addDecrease(HopTable.@Nullable InstalledHop hop, boolean isShut, long changeKbps) {
        if (hop != null && checkFirstSwitch(hop.getLeg())) {
            long rateKbps = isShut ? 0 : Math.max(1, hop.getReservedKbps() + changeKbps);
            loweredHops.add(hop);
            loweredRatesKbps.add(rateKbps);
            freedKbps.add(Math.min(-changeKbps, hop.getReservedKbps() - rateKbps));
            addToLinks(pendingKbps, hop.getLeg(), hop.getReservedKbps() - rateKbps);
        }
    }

    /** Returns whether the entry that sends packets into {@code leg} can be changed now. */
    private boolean checkFirstSwitch(Leg leg) {
        boolean isReady = interior.network.isSwitchReady(leg.getStartSwitch());
        if (!isReady && excessByPort.containsKey(leg.getExitPort())) {
            blockedPorts.add(leg.getExitPort());
        }
        return isReady;
    }

    private boolean admitHop(HopTable.@Nullable InstalledHop hop, long increaseKbps) {
        if (hop == null
                || !hop.isLogged
                || hop.route.isFailed()
                || interior.network.isPortDown(hop.entryPort)
                || !canAdmit(hop.installedLeg, increaseKbps)) {
            return false;
        }
        if (increaseKbps > 0) {
            hops.activateRate(hop, hop.getReservedKbps() + increaseKbps);
        }
        return true;
    }

    boolean canAdmit(LegTable.InstalledLeg installed, long bandwidthKbps) {
        Leg leg = installed.leg;
        for (int index = 0; bandwidthKbps > 0 && index < leg.getLinkCount(); index++) {
            if (ledger.getResidualKbps(leg.getLink(index)) + pendingKbps[leg.getLink(index)] < bandwidthKbps) {
                return false;
            }
        }
        return !blockedPorts.contains(leg.getExitPort())
                && pipeline.isConfirmed(installed.loggedBatch)
                && !legs.hasRejectedSegment(installed)
                && interior.router.isUsable(leg)
                && (!leg.hasExitPort()
                        || (interior.network.isPortUsable(leg.getExitPort())
                                && !interior.portLoads.hasStalePaths(leg.getExitPort())));
    }

    /** Applies the needed decreases to the table, and returns the record of those and of the increases. */
    Write applyChanges(long planId) {
        Arrays.setAll(excessKbps, link -> -ledger.getResidualKbps(link));
        withdrawnPaths.forEach(path -> addToLinks(excessKbps, path.getLeg(), path.bandwidthKbps));
        for (FlowPath path : withdrawnPaths) {
            if (!path.flow.programmedPaths.contains(path) && path.isBroken()) {
                if (isNeeded(path.getLeg())) {
                    // Ready must wait until the switch has confirmed the switchover.
                    dataPlane.markChanged(path.flow.getIngressSwitch());
                }
                creditPath(path);
            }
        }
        for (int index = 0; index < loweredHops.size(); index++) {
            Leg leg = loweredHops.get(index).getLeg();
            if (isNeeded(leg)) {
                creditLeg(leg, freedKbps.getLong(index));
                hops.activateRate(loweredHops.get(index), loweredRatesKbps.getLong(index));
            }
        }
        return hops.createActivationWrite(planId);
    }

    /** Returns withdrawn paths whose entries must go too, for the new paths to fit. It follows {@link #applyChanges}. */
    List<FlowPath> selectNeededPaths() {
        List<FlowPath> paths = new ArrayList<>();
        for (FlowPath path : withdrawnPaths) {
            if ((path.flow.programmedPaths.contains(path) || !path.isBroken()) && isNeeded(path.getLeg())) {
                creditPath(path);
                paths.add(path);
            }
        }
        return paths;
    }

    /** The parent had freed a path that was withdrawn on its command, so that one makes no room on a port. */
    private void creditPath(FlowPath path) {
        if (!interior.network.isSwitchReady(path.getLeg().getStartSwitch())) {
            return;
        }
        if (path.isBroken()) {
            creditLeg(path.getLeg(), path.bandwidthKbps);
        } else {
            addToLinks(excessKbps, path.getLeg(), -path.bandwidthKbps);
        }
    }

    private void creditLeg(Leg leg, long bandwidthKbps) {
        addToLinks(excessKbps, leg, -bandwidthKbps);
        excessByPort.addTo(leg.getExitPort(), -bandwidthKbps);
    }

    private boolean isNeeded(Leg leg) {
        for (int index = 0; index < leg.getLinkCount(); index++) {
            if (excessKbps[leg.getLink(index)] > 0) {
                return true;
            }
        }
        return excessByPort.get(leg.getExitPort()) > 0;
    }

    private static void addToLinks(long[] valuesKbps, Leg leg, long bandwidthKbps) {
        for (int index = 0; index < leg.getLinkCount(); index++) {
            valuesKbps[leg.getLink(index)] += bandwidthKbps;
        }
    }
}
