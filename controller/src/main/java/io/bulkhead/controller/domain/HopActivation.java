package io.bulkhead.controller.domain;

import com.google.common.primitives.Ints;
import io.bulkhead.protocol.Activate;
import io.bulkhead.protocol.Ready;
import io.bulkhead.replication.Write;
import io.bulkhead.routing.CapacityLedger;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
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
    private final HopTable hops;
    private final LegTable legs;
    private final CapacityLedger ledger;
    private final IntSet fullPorts;
    private final Collection<FlowPath> withdrawnPaths;

    /** Full ports on which a switch that is not ready may go on using what the parent counts as free. */
    private final IntSet blockedPorts = new IntOpenHashSet();

    /** By directed link: what the decreases free. Once all is admitted, what withdrawn paths may still use. */
    private final long[] pendingKbps;

    private final BitSet neededLinks = new BitSet();
    private final List<HopTable.InstalledHop> loweredHops = new ArrayList<>();
    private final LongArrayList loweredRatesKbps = new LongArrayList();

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
        legs = context.legs;
        ledger = interior.router.getLedger();
        fullPorts = new IntOpenHashSet(activate.getFullPortsList());
        pendingKbps = new long[2 * interior.graph.getLinkCount()];
        for (FlowPath path : interior.network.areAllSwitchesReady() ? List.<FlowPath>of() : withdrawnPaths) {
            if (!checkFirstSwitch(path.getLeg())) {
                addPending(path.getLeg(), -path.bandwidthKbps);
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
            addPending(hop.getLeg(), hop.getReservedKbps() - rateKbps);
        }
    }

    /** Returns whether the entry that sends packets into {@code leg} can be changed now. */
    private boolean checkFirstSwitch(Leg leg) {
        boolean isReady = interior.network.isSwitchReady(leg.getStartSwitch());
        if (!isReady && fullPorts.contains(leg.getExitPort())) {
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
                && (!leg.hasExitPort() || interior.network.isPortUsable(leg.getExitPort()));
    }

    /** Programs the increases and the needed decreases, and returns their record. */
    Write applyChanges(long planId) {
        Arrays.fill(pendingKbps, 0);
        withdrawnPaths.forEach(path -> addPending(path.getLeg(), path.bandwidthKbps));
        for (int link = 0; link < pendingKbps.length; link++) {
            neededLinks.set(link, ledger.getResidualKbps(link) < pendingKbps[link]);
        }
        for (int index = 0; index < loweredHops.size(); index++) {
            if (isNeeded(loweredHops.get(index).getLeg())) {
                hops.activateRate(loweredHops.get(index), loweredRatesKbps.getLong(index));
            }
        }
        return hops.programAheadOfLog(planId);
    }

    /** Returns whether the new paths need what an old one has on {@code leg}. */
    boolean isNeeded(Leg leg) {
        for (int index = 0; index < leg.getLinkCount(); index++) {
            if (neededLinks.get(leg.getLink(index))) {
                return true;
            }
        }
        return fullPorts.contains(leg.getExitPort());
    }

    private void addPending(Leg leg, long bandwidthKbps) {
        for (int index = 0; index < leg.getLinkCount(); index++) {
            pendingKbps[leg.getLink(index)] += bandwidthKbps;
        }
    }
}
