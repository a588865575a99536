package io.bulkhead.controller.region;

import com.google.common.collect.Streams;
import io.bulkhead.controller.parent.inspection.InspectedPart;
import io.bulkhead.controller.parent.inspection.PathInspector;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Inspection;
import io.bulkhead.protocol.LegQuery;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** A region's side of its parent's {@link PathInspector}. */
final class InspectionRelay {
    private final PathInspector inspector;
    private final RegionLegs legs;
    private final PinnedRegionLegs pinnedLegs;
    private final UpwardReport report;
    private long reportedPassCount;

    InspectionRelay(PathInspector inspector, RegionLegs legs, PinnedRegionLegs pinnedLegs, UpwardReport report) {
        this.inspector = inspector;
        this.legs = legs;
        this.pinnedLegs = pinnedLegs;
        this.report = report;
    }

    /** {@code isSessionOpen} is as for {@link OperationRelay#applyCommands}. */
    void applyCommands(Commands commands, BooleanSupplier isSessionOpen) {
        for (Inspection inspection : commands.getInspectionsList()) {
            inspection.getLegsList().stream()
                    .filter(LegQuery::getIsPinned)
                    .map(query -> legs.findLeg(query.getLegId()))
                    .filter(Objects::nonNull)
                    .forEach(pinnedLegs::addLeg);
            List<Boolean> areKnown = inspection.getLegsList().stream()
                    .map(query -> query.getLegId() == 0 || legs.findLeg(query.getLegId()) != null)
                    .toList();
            inspector.inspectInheritedLegs(
                    inspection.getLegsList().stream().map(this::resolveQuery).toList(), results -> {
                        if (isSessionOpen.getAsBoolean()) {
                            report.editBackground()
                                    .addInspectionRepliesBuilder()
                                    .setRequestId(inspection.getRequestId())
                                    .addAllLegs(Streams.zip(
                                                    results.stream(),
                                                    areKnown.stream(),
                                                    (leg, isKnown) -> isKnown
                                                            ? leg
                                                            : leg.toBuilder()
                                                                    .clearIsComplete()
                                                                    .build())
                                            .toList());
                        }
                    });
        }
    }

    private InspectedPart resolveQuery(LegQuery query) {
        return new InspectedPart(
                legs.resolveQuery(query),
                query.getPartner().getLegsList().stream()
                        .map(legs::resolveQuery)
                        .toList(),
                query.getPartner());
    }

    /** The parent's pass follows the region's, which finds out how much of each bottleneck the region's own paths take. */
    void reportFinishedPass() {
        if (reportedPassCount != inspector.getPassCount()) {
            reportedPassCount = inspector.getPassCount();
            report.editBackground().setNeedsInspection(true);
        }
    }
}
