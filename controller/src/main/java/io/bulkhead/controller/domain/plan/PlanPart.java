package io.bulkhead.controller.domain.plan;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.InteriorSelection;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.protocol.Overcommitment;
import io.bulkhead.protocol.PlanCommand;
import io.bulkhead.protocol.PlanReport;
import io.bulkhead.protocol.PlannedIngress;
import io.bulkhead.protocol.Report;
import io.bulkhead.routing.CapacityLedger;
import io.bulkhead.routing.InteriorRouter;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This domain's side of one contingency plan: its part of the risk, its overlay of the ledger, and its planned ingresses. */
public final class PlanPart {
    /** A planned ingress, with a reference to each of its first legs. */
    record Entry(PlannedIngress ingress, IngressFlow flow, List<LegTable.InstalledLeg> legs) {}

    private static final class LegChange {
        final Leg leg;
        long changeKbps;

        LegChange(Leg leg) {
            this.leg = leg;
        }
    }

    final long id;
    public final boolean isWhatIf;
    final Int2ObjectMap<Entry> entries = new Int2ObjectOpenHashMap<>();

    private final DomainContext context;
    private final Interior interior;
    private final InteriorSelection selection;
    private final BitSet failedLinks;
    private final int[] failedPorts;
    private final Long2ObjectMap<LegChange> legChanges = new Long2ObjectOpenHashMap<>();

    /** Created at the first use, since most plans never enter most domains. */
    private @Nullable InteriorRouter router;

    /** As {@link #router}, without the impaired links. Null while there are none. */
    private @Nullable InteriorRouter unimpairedRouter;

    private boolean isRouterCurrent;
    private int downCount;
    private PlanReport.@Nullable Builder report;

    PlanPart(DomainContext context, PlanCommand command, InteriorSelection selection) {
        this.context = context;
        this.selection = selection;
        id = command.getPlan();
        isWhatIf = command.getIsWhatIf();
        failedLinks = selection.links;
        failedPorts = command.getFailedPortsList().stream()
                .mapToInt(Integer::intValue)
                .filter(port -> context.interior.graph.findPortSwitch(port) >= 0)
                .toArray();
        interior = context.interior;
        downCount = countDownElements();
        getReport()
                .setState(
                        selection.isEmpty() && failedPorts.length == 0
                                ? PlanReport.State.NO_PART
                                : PlanReport.State.INTACT);
        if (!selection.isEmpty()) {
            reportCosts();
            context.legs.streamLegs().forEach(this::reportIfBroken);
            getReport().setIsIncomplete(isWhatIf && selection.mayHaveUnknownLegs(context));
        }
    }

    PlanReport.Builder getReport() {
        if (report == null) {
            report = PlanReport.newBuilder().setPlan(id);
        }
        return report;
    }

    void drainReport(Report.Builder target) {
        if (report != null) {
            target.addPlans(report);
            report = null;
        }
    }

    /** Returns the router for the network without the risk's links, whose ledger is the real one and the plan's changes. */
    private InteriorRouter getRouter() {
        if (router == null) {
            router = new InteriorRouter(interior.graph);
        }
        if (!isRouterCurrent) {
            isRouterCurrent = true;
            updateRouter(router, new BitSet());
            unimpairedRouter = null;
            if (interior.hasFaultyLinks()) {
                unimpairedRouter = new InteriorRouter(interior.graph, router);
                updateRouter(unimpairedRouter, interior.copyFaultyLinks());
            }
        }
        router.getLedger().followBase(interior.router.getLedger());
        return router;
    }

    private void updateRouter(InteriorRouter target, BitSet excludedLinks) {
        interior.updateRouter(target);
        failedLinks.stream().forEach(link -> target.setLinkUsable(link, false));
        excludedLinks.stream().forEach(link -> target.setLinkUsable(link, false));
        selection.switches.stream().forEach(switchNumber -> target.setSwitchUsable(switchNumber, false));
    }

    /** As {@link Interior#runSearch}, in the overlay. */
    public <T> T runSearch(Function<InteriorRouter, T> search, Predicate<T> isFinal) {
        InteriorRouter lastResortRouter = getRouter();
        return Interior.runSearch(unimpairedRouter, lastResortRouter, search, isFinal);
    }

    /** Returns the ledger of the overlay, after {@link #runSearch}. */
    public CapacityLedger getLedger() {
        return Objects.requireNonNull(router).getLedger();
    }

    void chargeLeg(long legId, long changeKbps) {
        LegChange change = legChanges.get(legId);
        if (change == null) {
            Leg leg = context.holds.findLeg(legId);
            if (leg == null) {
                return;
            }
            change = new LegChange(leg);
            legChanges.put(legId, change);
        }
        getRouter().getLedger().reserve(change.leg, changeKbps);
        change.changeKbps += changeKbps;
        if (change.changeKbps == 0) {
            legChanges.remove(legId);
        }
    }

    /** Returns a leg that is installed or held, or that the overlay has a reservation on. */
    public @Nullable Leg findLeg(long legId) {
        LegChange change = legChanges.get(legId);
        return change == null ? context.holds.findLeg(legId) : change.leg;
    }

    void reportIfBroken(Leg leg) {
        if (!selection.isEmpty() && selection.isCrossedBy(leg)) {
            getReport().addBrokenLegIds(leg.getId());
        }
    }

    /** Reports what has become of this domain's part of the risk, and returns whether more of it is down. */
    boolean onNetworkChanged() {
        isRouterCurrent = false;
        int previousCount = downCount;
        downCount = countDownElements();
        if (downCount != previousCount) {
            getReport()
                    .setState(
                            downCount < previousCount
                                    ? PlanReport.State.INTACT
                                    : isFailed() ? PlanReport.State.FAILED : PlanReport.State.DAMAGED);
        }
        return downCount > previousCount && !isWhatIf;
    }

    boolean isFailed() {
        return downCount > 0 && downCount == getElementCount();
    }

    private int getElementCount() {
        return failedLinks.cardinality() + failedPorts.length;
    }

    private int countDownElements() {
        int count = 0;
        for (int link = failedLinks.nextSetBit(0); link >= 0; link = failedLinks.nextSetBit(link + 1)) {
            count += interior.network.isLinkDown(link) ? 1 : 0;
        }
        for (int port : failedPorts) {
            count += interior.network.isPortDown(port) ? 1 : 0;
        }
        return count;
    }

    void reportCosts() {
        if (!selection.isEmpty()) {
            getReport().setCosts(getRouter().computeAdvertisement());
        }
    }

    /** Reports one link on which real reservations have left too little for the plan. */
    void reportOvercommitment() {
        if (legChanges.isEmpty()) {
            return;
        }
        CapacityLedger ledger = getRouter().getLedger();
        for (int link = 0; link < 2 * interior.graph.getLinkCount(); link++) {
            if (ledger.getResidualKbps(link) < 0 && interior.router.getLedger().getResidualKbps(link) >= 0) {
                Overcommitment.Builder overcommitment =
                        getReport().addOvercommitmentsBuilder().setExcessKbps(-ledger.getResidualKbps(link));
                for (LegChange change : legChanges.values()) {
                    if (change.changeKbps > 0 && Ints.contains(change.leg.getLinks(), link)) {
                        overcommitment.addLegIds(change.leg.getId());
                    }
                }
                return;
            }
        }
    }
}
