package io.bulkhead.controller.domain.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.InteriorSelection;
import io.bulkhead.protocol.PlanCommand;
import io.bulkhead.protocol.PlanReport;
import io.bulkhead.protocol.Report;
import io.bulkhead.routing.Leg;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This domain's side of one contingency plan: its part of the risk, its holds, and what it has to report of them. */
final class PlanPart {
    final long id;
    final boolean isWhatIf;

    private final DomainContext context;
    private final Interior interior;
    private final InteriorSelection selection;
    private final BitSet failedLinks;
    private final int[] failedPorts;

    /** Created at the first use, since most plans never enter most domains. */
    private @Nullable PlanLedger ledger;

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

    PlanLedger getLedger() {
        if (ledger == null) {
            ledger = new PlanLedger(context, selection, id);
        }
        return ledger;
    }

    void close() {
        if (ledger != null) {
            ledger.close();
        }
    }

    List<PlanHold> listHolds() {
        return ledger == null ? List.of() : ImmutableList.copyOf(Iterables.concat(ledger.entries, ledger.candidates));
    }

    List<PlanHold> findDisplacedEntries() {
        return ledger == null ? List.of() : ledger.findDisplacedEntries();
    }

    void reportIfBroken(Leg leg) {
        if (!selection.isEmpty() && selection.isCrossedBy(leg)) {
            getReport().addBrokenLegIds(leg.getId());
        }
    }

    /** Reports what has become of this domain's part of the risk, and returns whether more of it is down. */
    boolean onNetworkChanged() {
        if (ledger != null) {
            ledger.onNetworkChanged();
        }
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
            getReport().setCosts(getLedger().getRouter().computeAdvertisement());
        }
    }
}
