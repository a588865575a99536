package io.bulkhead.adversary;

import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Report;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a lying region's legs in use although its parent excludes their domains. It ignores exclusions and accusations,
 * and gives every leg the name of one domain that the parent has not excluded yet. The status of each flow that starts in
 * it penalizes all its domains.
 */
final class FalseDomains {
    private final List<String> domainIds;
    private final List<String> unusedIds;

    FalseDomains(List<String> domainIds) {
        this.domainIds = domainIds;
        unusedIds = new ArrayList<>(domainIds);
    }

    Commands rewriteCommands(Commands commands) {
        return BatchEdits.editReserves(commands, reserve -> {
                    unusedIds.removeAll(reserve.getRequest().getExcludedDomainsList());
                    reserve.getRequestBuilder().clearExcludedDomains();
                })
                .toBuilder()
                .clearAccusations()
                .build();
    }

    Report rewriteReport(Report report) {
        List<String> names = unusedIds.stream().limit(1).toList();
        Report.Builder forged = BatchEdits.editAnswers(
                        report,
                        (answer, requestId) -> answer.getLegsBuilderList()
                                .forEach(leg -> leg.clearDomains().addAllDomains(names)))
                .toBuilder()
                .clearFaultLocations()
                .clearLastResorts();
        forged.getIngressesBuilderList()
                .forEach(status -> status.clearPenalizedDomains().addAllPenalizedDomains(domainIds));
        return forged.build();
    }
}
