package io.bulkhead.controller.region;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.TrustRegistry.Suspicion;
import io.bulkhead.controller.parent.detection.LossAttribution;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.LossNotice;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Traces the losses that a region's parent has observed to the region's own children. */
final class InheritedLosses {
    /** That of the parent's {@link LossAttribution}. */
    private static final long WINDOW_NS = 5_000 * Timing.MS;

    private final RegionContext context;
    private final InheritedRoutes routes;
    private final LossAttribution attribution;
    private final CulpritSets culpritSets;

    /** By child: the losses of this window that it could have caused or invented. */
    private final int[] lossCounts;

    /** By child: the latest of those. */
    private final @Nullable Route[] lossyRoutes;

    private long windowStartNs;

    /** The losses of this window on routes that delivered nothing, less the others. */
    private int totalLossBalance;

    InheritedLosses(
            RegionContext context, InheritedRoutes routes, LossAttribution attribution, CulpritSets culpritSets) {
        this.culpritSets = culpritSets;
        this.context = context;
        this.routes = routes;
        this.attribution = attribution;
        lossCounts = new int[context.topology().getDomainCount()];
        lossyRoutes = new Route[lossCounts.length];
        windowStartNs = context.environment().getTimeNs() - WINDOW_NS;
    }

    void applyCommands(Commands commands, long nowNs) {
        for (LossNotice notice : commands.getLossesList()) {
            Route route = routes.findRoute(notice.getRouteLabel());
            if (route != null) {
                recordLoss(route, findObserverIndex(route, notice), notice.getIsPartial(), nowNs);
            }
        }
        if (commands.getIsAccused()) {
            blameChildren(nowNs);
        }
    }

    /** Returns the index in {@code route.domains} of the first that missed the packets, or -1. */
    private int findObserverIndex(Route route, LossNotice notice) {
        if (route.getSilentObserverIndex() > 0) {
            return route.getSilentObserverIndex();
        }
        for (int index = 0; notice.hasObserverPort() && index < route.links.length; index++) {
            if (route.getPort(index) == notice.getObserverPort()) {
                return ObservationRelay.findCountingIndex(context, route, index + 1);
            }
        }
        return -1;
    }

    /** The flow's next legs avoid the children on both sides of the loss if they can, as its strikes would have it. */
    private void recordLoss(Route route, int observerIndex, boolean isPartial, long nowNs) {
        if (nowNs - windowStartNs >= WINDOW_NS) {
            windowStartNs = nowNs;
            Arrays.fill(lossCounts, 0);
            totalLossBalance = 0;
        }
        totalLossBalance += isPartial ? -1 : 1;
        int outside = context.topology().getOutsideDomain();
        int lastIndex = observerIndex < 0 ? route.links.length : observerIndex;
        Arrays.stream(route.domains, 0, lastIndex + 1)
                .distinct()
                .filter(domain -> domain != outside)
                .forEach(domain -> {
                    lossCounts[domain]++;
                    lossyRoutes[domain] = route;
                });
        for (int index = Math.max(0, observerIndex - 1); index <= observerIndex; index++) {
            if (route.domains[index] != outside) {
                context.trust().markSlow(route.domains[index], nowNs);
            }
        }
        attribution.reportToRegions(route, Math.max(0, observerIndex - 1), lastIndex, isPartial);
    }

    /**
     * A single liar is on every lossy route. If several children are, all become suspect, which bars less than the parent
     * would.
     */
    private void blameChildren(long nowNs) {
        int maxCount = Ints.max(lossCounts);
        List<Child> culprits = context.children().getAll().stream()
                .filter(child -> maxCount > 0 && lossCounts[child.number] == maxCount)
                .toList();
        List<Child> blamed =
                culprits.stream().filter(child -> isBlamed(child, culprits)).toList();
        if (culprits.size() > 1
                && totalLossBalance > 0
                && culprits.stream().allMatch(child -> child.getSession() != null && !child.isRegion)) {
            Route latest = Objects.requireNonNull(lossyRoutes[culprits.get(0).number]);
            culpritSets.addSet(culprits.stream().map(child -> child.number).toList(), latest.createdNs, nowNs);
        }
        String detail = "the group above saw " + maxCount + " routes through it lose packets";
        for (Child child : blamed) {
            if (child.getSession() != null) {
                boolean isNewEvidence = culprits.size() == 1 || !context.trust().isSuspect(child.number);
                // The parent chooses the ports, so it would go on using a last resort, and then suspect the whole
                // region.
                if (culprits.size() == 1 && totalLossBalance > 0 && !child.isRegion) {
                    context.trust().exclude(child.number, true, nowNs);
                }
                // Not a weak suspicion, which would lapse while the parent still remembers its accusation.
                attribution.blameDomain(
                        child.number,
                        Objects.requireNonNull(lossyRoutes[child.number]),
                        detail,
                        Suspicion.STRONG,
                        nowNs);
                if (isNewEvidence) {
                    context.trust().setCosuspects(child.number, listOtherNumbers(blamed, child));
                }
            }
        }
    }

    private static List<Integer> listOtherNumbers(List<Child> children, Child excluded) {
        return children.stream()
                .map(child -> child.number)
                .filter(number -> number != excluded.number)
                .toList();
    }

    /**
     * A culprit that is barred or absent already explains the losses, unless it became suspect together with {@code child}:
     * that suspicion may be due to {@code child}, which has been released since.
     */
    private boolean isBlamed(Child child, List<Child> culprits) {
        boolean mayHaveEarlierLosses = context.trust().getReleasedNs(child.number) > windowStartNs;
        return isKnownFaulty(child)
                || culprits.stream()
                        .filter(this::isKnownFaulty)
                        .allMatch(known -> !mayHaveEarlierLosses
                                && known.getSession() != null
                                && context.trust().hasCosuspect(known.number, child.number));
    }

    private boolean isKnownFaulty(Child child) {
        return child.getSession() == null
                || context.trust().isSuspect(child.number)
                || context.trust().getExcludedDomains().get(child.number);
    }
}
