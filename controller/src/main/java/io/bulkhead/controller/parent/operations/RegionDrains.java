package io.bulkhead.controller.parent.operations;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.DrainSet;
import io.bulkhead.controller.parent.api.RequestHandler;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.protocol.DrainList;
import io.bulkhead.protocol.DrainProgress;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.OperationReply;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.RegionDrain;
import io.bulkhead.protocol.Scope;
import java.util.List;
import java.util.function.Consumer;

/** Extends the queries about drains to a group's regions. Without regions, each is answered at once. */
final class RegionDrains {
    private final RegionQueries queries;
    private final Evacuator evacuator;

    RegionDrains(RegionQueries queries, Evacuator evacuator) {
        this.queries = queries;
        this.evacuator = evacuator;
    }

    void listDrains(DrainList ownDrains, Consumer<DrainList> onResult) {
        queries.askAllRegions(OperationQuery.newBuilder().setListDrains(true), replies -> {
            DrainList.Builder all = ownDrains.toBuilder();
            for (int index = 0; index < replies.size(); index++) {
                String regionId = queries.getRegions().get(index).id;
                OperationReply reply = replies.get(index).getOperationReply();
                if (!reply.hasDrains() || reply.getDrains().getUnansweredRegionsCount() > 0) {
                    all.addUnansweredRegions(regionId);
                }
                reply.getDrains().getDrainsList().stream()
                        .limit(DrainSet.MAX_DRAIN_COUNT)
                        .forEach(drain -> all.addDrains(drain.toBuilder().setRegion(regionId)));
            }
            onResult.accept(all.build());
        });
    }

    /** Each region counts the flows that it moves itself, and translates the scope into its own legs for the rest. */
    void getProgress(Scope scope, Consumer<DrainProgress> onResult) {
        List<Child> regions = queries.selectRegions(scope);
        queries.askRegions(regions, OperationQuery.newBuilder().setGetDrainProgress(scope), replies -> {
            Scope.Builder translated = scope.toBuilder();
            DrainProgress.Builder progress = DrainProgress.newBuilder();
            long movingCount = 0;
            for (int index = 0; index < replies.size(); index++) {
                String regionId = regions.get(index).id;
                OperationReply reply = replies.get(index).getOperationReply();
                DrainProgress part = reply.getDrainProgress();
                if (!reply.hasDrainProgress() || part.getUnconfirmedDomainsCount() > 0) {
                    progress.addUnconfirmedDomains(regionId);
                }
                if (part.hasDrain()) {
                    progress.setDrain(part.getDrain().toBuilder().setRegion(regionId));
                }
                movingCount += Integer.toUnsignedLong(part.getMovingFlowCount());
                translated.addFootprints(part.getFootprint().toBuilder().setDomain(regionId));
            }
            DrainProgress own = evacuator.getProgress(translated.build());
            if (own.hasDrain()) {
                progress.clearDrain();
            }
            List<String> unconfirmedIds = progress.mergeFrom(own).getUnconfirmedDomainsList().stream()
                    .distinct()
                    .toList();
            onResult.accept(progress.clearUnconfirmedDomains()
                    .addAllUnconfirmedDomains(unconfirmedIds)
                    .setMovingFlowCount(Ints.saturatedCast(movingCount + own.getMovingFlowCount()))
                    .build());
        });
    }

    /** Asks the named region, or any that has the element, whether it can apply the change. */
    void checkDrain(RegionDrain request, Consumer<Outcome> onOutcome) {
        List<Child> regions = queries.getRegions().stream()
                .filter(region -> request.getRegion().isEmpty() || region.id.equals(request.getRegion()))
                .toList();
        OperationQuery.Builder query = OperationQuery.newBuilder()
                .setCheckRegionDrain(request.toBuilder().clearRegion());
        RegionQueries.collectResults(
                regions,
                (Child region, Consumer<LeaderMessage> onReply) -> queries.askRegion(region, query, onReply),
                replies -> onOutcome.accept(mergeOutcomes(
                        request.getChange().getDrain().getElement().getId(), replies)));
    }

    private static Outcome mergeOutcomes(String elementId, List<LeaderMessage> replies) {
        if (replies.stream().anyMatch(LeaderMessage::hasOperationReply)) {
            return Outcome.getDefaultInstance();
        }
        if (replies.stream().anyMatch(reply -> reply.getOutcome().getCode() == Outcome.Code.INVALID)) {
            return DrainTable.createLimitError(elementId);
        }
        return replies.stream().allMatch(reply -> reply.getOutcome().getCode() == Outcome.Code.NOT_FOUND)
                ? RequestHandler.buildError(
                        Outcome.Code.NOT_FOUND, "id", elementId, "is not a domain of the region, or a link between two")
                : RequestHandler.buildError(
                        Outcome.Code.UNAVAILABLE, "id", elementId, "is in a region that did not answer");
    }
}
