package io.bulkhead.allocation;

import io.bulkhead.allocation.CutLedger.ChildCuts;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.ReportedCuts;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The cuts as one flow sees them. A cut blocks only legs of the child that reported it. */
final class FlowCuts {
    static final FlowCuts NONE = new FlowCuts(CutLedger.Snapshot.NONE, 0, false, List::of);

    private static final long UNKNOWN_CUTS = -1;

    private final CutLedger.Snapshot snapshot;
    private final long bandwidthKbps;
    private final boolean isBidirectional;
    private final Supplier<List<AbstractPath>> listCreditedPaths;
    private List<AbstractPath> creditedPaths = List.of();
    private long @Nullable [] blockingCutsByDomain;

    /** @param listCreditedPaths returns the paths whose reservations the flow may use, so that their cuts have room for it */
    FlowCuts(
            CutLedger.Snapshot snapshot,
            long bandwidthKbps,
            boolean isBidirectional,
            Supplier<List<AbstractPath>> listCreditedPaths) {
        this.snapshot = snapshot;
        this.bandwidthKbps = bandwidthKbps;
        this.isBidirectional = isBidirectional;
        this.listCreditedPaths = listCreditedPaths;
    }

    boolean hasFullCuts(int domain) {
        ChildCuts cuts = snapshot.findCuts(domain);
        return cuts != null && cuts.leastKbps() < bandwidthKbps;
    }

    /** Makes the legs unreachable that cross a full cut from {@code group} to a port, or the reverse if {@code areLegsInbound}. */
    void blockLegs(TopologyView view, int domain, int group, boolean areLegsInbound, int[] legsUs) {
        if (!hasFullCuts(domain)) {
            return;
        }
        ChildCuts cuts = Objects.requireNonNull(snapshot.findCuts(domain));
        long blockingCuts = getBlockingCuts(view, domain, cuts);
        ReportedCuts reported = cuts.reported();
        long mask = reported.getMask(group);
        // A leg crosses a cut in which the masks of its terminals differ, and its start has the bit.
        blockingCuts &= isBidirectional ? -1 : areLegsInbound ? ~mask : mask;
        int[] portGroups = view.getCosts(domain).portGroups;
        for (int port = 0; blockingCuts != 0 && group != 0 && port < portGroups.length; port++) {
            if (((mask ^ reported.getMask(portGroups[port])) & blockingCuts) != 0 && portGroups[port] != 0) {
                legsUs[port] = Latency.UNREACHABLE;
            }
        }
    }

    /** Returns the cuts of the legs that are not held yet. It omits the full ones, which admission must not test again. */
    CutLedger.Charge createCharge(TopologyView view, Candidate candidate) {
        LongArrayList legCuts = new LongArrayList();
        for (DomainPlan plan : candidate.plans) {
            ChildCuts cuts = plan.isHeld() ? null : snapshot.findCuts(plan.domain);
            for (int index = 0; cuts != null && index < plan.sides.length; index++) {
                DomainPlan.Side side = plan.sides[index];
                for (int leg : side.legs) {
                    long crossedCuts = getCrossedCuts(view, cuts, side.path, leg) & ~cuts.getFullCuts(bandwidthKbps);
                    if (crossedCuts != 0) {
                        legCuts.add(plan.domain);
                        legCuts.add(crossedCuts);
                    }
                }
            }
        }
        return legCuts.isEmpty() ? CutLedger.Charge.NONE : new CutLedger.Charge(bandwidthKbps, legCuts.toLongArray());
    }

    private long getBlockingCuts(TopologyView view, int domain, ChildCuts cuts) {
        if (blockingCutsByDomain == null) {
            blockingCutsByDomain = new long[view.topology.getDomainCount()];
            Arrays.fill(blockingCutsByDomain, UNKNOWN_CUTS);
            creditedPaths = listCreditedPaths.get();
        }
        if (blockingCutsByDomain[domain] == UNKNOWN_CUTS) {
            blockingCutsByDomain[domain] = computeBlockingCuts(view, domain, cuts);
        }
        return blockingCutsByDomain[domain];
    }

    private long computeBlockingCuts(TopologyView view, int domain, ChildCuts cuts) {
        long blockingCuts = cuts.getFullCuts(bandwidthKbps);
        for (AbstractPath path : creditedPaths) {
            for (int leg = 0; leg < path.getLegCount(); leg++) {
                if (path.getDomain(leg) == domain) {
                    blockingCuts &= ~getCrossedCuts(view, cuts, path, leg);
                }
            }
        }
        return blockingCuts;
    }

    private long getCrossedCuts(TopologyView view, ChildCuts cuts, AbstractPath path, int leg) {
        int[] portGroups = view.getCosts(path.getDomain(leg)).portGroups;
        return getCrossedCuts(
                cuts,
                leg == 0 ? path.source.access().group() : portGroups[path.getEntryIndex(leg)],
                leg == path.links.length ? path.destination.access().group() : portGroups[path.getExitIndex(leg)]);
    }

    private long getCrossedCuts(ChildCuts cuts, int fromGroup, int toGroup) {
        ReportedCuts reported = cuts.reported();
        return reported.getCrossedCuts(fromGroup, toGroup)
                | (isBidirectional ? reported.getCrossedCuts(toGroup, fromGroup) : 0);
    }
}
