package io.bulkhead.controller.domain.allocation;

import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.protocol.Report;
import io.bulkhead.routing.InteriorCuts;

/** Decides when the domain searches for tighter cuts, and when the parent must hear of their free bandwidth. */
public final class CutReporter {
    /** While reservations change. The cuts must be known before a failure in another domain needs them. */
    private static final long SEARCH_INTERVAL_NS = 2_000_000_000;

    /** After a correction for lack of capacity, which a cut might have spared the parent. */
    private static final long SHORTAGE_SEARCH_INTERVAL_NS = 250_000_000;

    private final Interior interior;
    private final InteriorCuts cuts;
    private long searchedChangeCount;
    private long searchedShortageCount;
    private long checkedChangeCount;
    private boolean hasChanges;
    private long searchedNs;

    public CutReporter(Interior interior) {
        this.interior = interior;
        cuts = interior.router.createCuts();
    }

    /** Returns whether a reservation has changed a cut since the last report. */
    public boolean hasChanges() {
        if (interior.getChangeCount() != checkedChangeCount) {
            checkedChangeCount = interior.getChangeCount();
            hasChanges = cuts.hasChanges();
        }
        return hasChanges;
    }

    public void addAllCuts(Report.Builder report, long nowNs) {
        cuts.forgetReports();
        addChanges(report, true, nowNs);
    }

    public void addChanges(Report.Builder report, boolean isNetworkChanged, long nowNs) {
        long shortageCount = interior.router.getShortageCount();
        boolean isSearchDue = isNetworkChanged
                || (interior.getChangeCount() != searchedChangeCount
                        && nowNs - searchedNs
                                >= (shortageCount == searchedShortageCount
                                        ? SEARCH_INTERVAL_NS
                                        : SHORTAGE_SEARCH_INTERVAL_NS));
        if (isSearchDue) {
            searchedChangeCount = interior.getChangeCount();
            searchedShortageCount = shortageCount;
            searchedNs = nowNs;
            cuts.searchCuts();
        }
        if (isSearchDue || hasChanges()) {
            hasChanges = false;
            report.addAllCuts(cuts.takeChanges());
        }
    }
}
