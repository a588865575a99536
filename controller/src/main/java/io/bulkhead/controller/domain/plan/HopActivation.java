package io.bulkhead.controller.domain.plan;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.bulkhead.controller.domain.ingress.FlowPath;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.state.RouteTable;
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
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Admits the entries of one Activate against the real ledger. The decreases count as free at once, but only those whose
 * capacity is needed go to the switches before Ready.
 */
final class HopActivation {
    private final Activate activate;
    private final RouteTable routes;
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

    /** Of the admitted entries. Only a usable hop is a key. */
    private final Object2LongLinkedOpenHashMap<HopTable.InstalledHop> increasesKbps =
            new Object2LongLinkedOpenHashMap<>();

    /** What the parent counts as freed on each hop. */
    private final Object2LongMap<HopTable.InstalledHop> decreasesKbps = new Object2LongLinkedOpenHashMap<>();

    private final Set<HopTable.InstalledHop> shutHops = new ObjectOpenHashSet<>();

    /** The hops that were admitted on the capacity of the paths that they replace. */
    private final List<HopTable.InstalledHop> sharingHops = new ArrayList<>();

    HopActivation(DomainContext context, HopTable hops, Collection<FlowPath> withdrawnPaths, Activate activate) {
        this.activate = activate;
        routes = context.routes;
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
        int count = Ints.min(
                activate.getRouteLabelsCount(), activate.getEntryPortsCount(), activate.getDecreasesKbpsCount());
        for (int index = 0; index < count; index++) {
            int label = activate.getRouteLabels(index);
            HopTable.InstalledHop hop = hops.findHop(Math.abs(label), activate.getEntryPorts(index));
            if (hop != null && checkFirstSwitch(hop.getLeg()) && !decreasesKbps.containsKey(hop)) {
                // A hop that is not shut keeps the least rate.
                long maxDecreaseKbps = Math.max(0, hop.getReservedKbps() - (label < 0 ? 0 : 1));
                long decreaseKbps = Math.min(activate.getDecreasesKbps(index), maxDecreaseKbps);
                decreasesKbps.put(hop, decreaseKbps);
                addToLinks(pendingKbps, hop.getLeg(), label < 0 ? maxDecreaseKbps : decreaseKbps);
                if (label < 0) {
                    shutHops.add(hop);
                }
            }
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

    /**
     * Admits the entries that Activate names, by rank, and reserves their first legs. They leave the capacity of more urgent
     * holds that are still being negotiated or verified.
     */
    List<PlanHold> admitEntries(PlanLedger plan, Predicate<PlanHold.Start> isApplicable, Ready.Builder ready) {
        BitSet slots = BitSet.valueOf(activate.getSlots().asReadOnlyByteBuffer());
        BitSet unverifiedSlots = BitSet.valueOf(activate.getUnverifiedSlots().asReadOnlyByteBuffer());
        BitSet admittedSlots = new BitSet(slots.length());
        List<PlanHold> admitted = new ArrayList<>();
        long[] residualsKbps = new long[pendingKbps.length];
        Arrays.setAll(residualsKbps, link -> ledger.getResidualKbps(link) + pendingKbps[link]);
        long otherFreeKbps = Long.MAX_VALUE;
        Deque<PlanHold> candidates = new ArrayDeque<>();
        plan.candidates.forEach(candidates::add);
        BitSet degradedSlots = BitSet.valueOf(activate.getDegradedSlots().asReadOnlyByteBuffer());
        List<PlanHold> entries = new ArrayList<>();
        List<PlanHold> degradedEntries = new ArrayList<>();
        plan.entries
                .listPrefetchedHolds()
                .forEach(entry -> (degradedSlots.get(entry.slot) ? degradedEntries : entries).add(entry));
        entries.addAll(degradedEntries);
        for (PlanHold entry : entries) {
            while (!candidates.isEmpty() && candidates.getFirst().getOrder() < entry.getOrder()) {
                subtractHold(candidates.removeFirst(), residualsKbps);
            }
            if (!slots.get(entry.slot)) {
                continue;
            }
            if (!isUsable(entry, isApplicable)) {
                if (unverifiedSlots.get(entry.slot)) {
                    subtractHold(entry, residualsKbps);
                } else {
                    ready.addUnusableSlots(entry.slot);
                }
                continue;
            }
            long freeKbps = Long.MAX_VALUE;
            for (int link : entry.unsharedLinks) {
                freeKbps = Math.min(freeKbps, residualsKbps[link] - entry.getBandwidthKbps());
            }
            if (freeKbps < 0) {
                continue;
            }
            if (freeKbps < activate.getTightKbps()) {
                ready.addTightSlots(entry.slot).addFreeKbps(freeKbps);
            } else {
                otherFreeKbps = Math.min(otherFreeKbps, freeKbps);
            }
            admittedSlots.set(entry.slot);
            admitted.add(entry);
            subtractHold(entry, residualsKbps);
            reserveEntry(entry);
        }
        ready.setAdmittedSlots(ByteString.copyFrom(admittedSlots.toByteArray())).setOtherFreeKbps(otherFreeKbps);
        return admitted;
    }

    private static void subtractHold(PlanHold hold, long[] residualsKbps) {
        for (int link : hold.unsharedLinks) {
            residualsKbps[link] -= hold.getBandwidthKbps();
        }
    }

    private void reserveEntry(PlanHold entry) {
        if (entry.sharesLinks()) {
            sharingHops.addAll(entry.hops);
        }
        for (int index = 0; index < entry.hops.size(); index++) {
            increasesKbps.addTo(entry.hops.get(index), entry.getBandwidthKbps());
        }
        for (int index = 0; index < entry.starts.size(); index++) {
            for (LegTable.InstalledLeg installed : entry.starts.get(index).legs()) {
                interior.reserve(installed.leg, entry.getBandwidthKbps());
            }
        }
    }

    private boolean isUsable(PlanHold entry, Predicate<PlanHold.Start> isApplicable) {
        boolean isUsable = true;
        for (int index = 0; isUsable && index < entry.hops.size(); index++) {
            HopTable.InstalledHop hop = entry.hops.get(index);
            isUsable = increasesKbps.containsKey(hop)
                    || (hop.isUsable()
                            && !shutHops.contains(hop)
                            && !interior.network.isPortDown(hop.entryPort)
                            && isUsable(hop.installedLeg));
        }
        for (int index = 0; isUsable && index < entry.starts.size(); index++) {
            PlanHold.Start start = entry.starts.get(index);
            isUsable = isApplicable.test(start)
                    && !(entry.sharesLinks() && start.flow().paths.isEmpty());
            for (int path = 0; isUsable && path < start.legs().size(); path++) {
                LegTable.InstalledLeg installed = start.legs().get(path);
                isUsable = isUsable(installed)
                        && !(installed.leg.hasExitPort()
                                && routes.isKnownFailed(
                                        start.ingress().getPaths(path).getRouteLabel(), installed.leg));
            }
        }
        return isUsable;
    }

    private boolean isUsable(LegTable.InstalledLeg installed) {
        Leg leg = installed.leg;
        return !blockedPorts.contains(leg.getExitPort())
                && pipeline.isConfirmed(installed.loggedBatch)
                && !legs.hasRejectedSegment(installed)
                && interior.router.isUsable(leg)
                && (!leg.hasExitPort()
                        || (interior.network.isPortUsable(leg.getExitPort())
                                && !interior.portLoads.hasStalePaths(leg.getExitPort())));
    }

    /** Applies the increases and the needed decreases to the table, and returns their record. */
    Write applyChanges(long planId) {
        increasesKbps.forEach((hop, increaseKbps) -> {
            long changeKbps = increaseKbps - decreasesKbps.removeLong(hop);
            if (changeKbps > 0) {
                hops.activateRate(hop, hop.getReservedKbps() + changeKbps);
            } else if (changeKbps < 0) {
                decreasesKbps.put(hop, -changeKbps);
            }
        });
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
        decreasesKbps.forEach((hop, decreaseKbps) -> {
            if (isNeeded(hop.getLeg())) {
                creditLeg(hop.getLeg(), decreaseKbps);
                hops.activateRate(hop, shutHops.contains(hop) ? 0 : Math.max(1, hop.getReservedKbps() - decreaseKbps));
            }
        });
        sharingHops.forEach(hops::detectOverbooking);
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
