package io.bulkhead.controller.parent.recovery;

import com.google.common.collect.Iterables;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.uplink.DeletionTable;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Deletion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A parent's side of its children's {@link DeletionTable}s. The top group has each delete recorded at the flow's source, and reads
 * the records after a loss of state. A region keeps and relays them, in both directions.
 */
public final class LaterDeletes {
    private static final int NO_CHILD = -1;

    /** Stays empty in the top group. */
    public final DeletionTable regionTable;

    private final ParentContext context;

    /** In the top group, during a recovery: the revisions in each child's latest survey, by {@code Deletion.key}. */
    private final Map<Child, Map<Long, Long>> surveyedRevisions = new HashMap<>();

    public LaterDeletes(ParentContext context) {
        this.context = context;
        regionTable = new DeletionTable(
                (key, record) -> context.batch().put(LogBatch.PARENT_TERM_TABLE, key, record), this::findChild);
    }

    private int findChild(int endpointNumber) {
        EndpointEntry endpoint = context.topology().findEndpoint(endpointNumber);
        return endpoint == null ? NO_CHILD : endpoint.getDomain();
    }

    private boolean isRegion() {
        return context.topology().getInventory().hasOutsideDomain();
    }

    public static long computeKey(Flow direction) {
        return DeletionTable.computeKey(
                direction.source.getNumber(), direction.getSpec().getId());
    }

    /** Accompanies the removal of {@code direction}. A region also removes flows that nobody has deleted, so it only relays. */
    public void addDeletion(Flow direction, Commands.Builder commands) {
        long key = computeKey(direction);
        Deletion deletion = isRegion()
                ? regionTable.findDeletion(key)
                : Deletion.newBuilder()
                        .setKey(key)
                        .setRevision(direction.getRevision())
                        .build();
        if (deletion != null) {
            commands.addDeletions(deletion);
        }
    }

    /** Only the word of a flow's source counts. A region logs the records, so it takes only those of a survey with progress. */
    public void addSurvey(Child child, List<Deletion> deletions, boolean isProgress) {
        Map<Long, Long> revisions = new HashMap<>();
        for (Deletion deletion : Iterables.limit(deletions, DeletionTable.MAX_COUNT)) {
            if (!isRegion()) {
                revisions.put(deletion.getKey(), deletion.getRevision());
            } else if (isProgress && findChild(DeletionTable.getSourceNumber(deletion.getKey())) == child.number) {
                regionTable.addDeletion(deletion);
            }
        }
        surveyedRevisions.put(child, revisions);
    }

    public void clearSurveys() {
        surveyedRevisions.clear();
    }

    /**
     * Returns whether the source of {@code direction} has recorded the delete of its present request, or of a later one. The source
     * of a moved endpoint has no such record, but the top group admitted the move only after the delete.
     */
    public boolean isDeleted(Flow direction) {
        long revision = surveyedRevisions
                .getOrDefault(context.children().getSource(direction), Map.of())
                .getOrDefault(computeKey(direction), 0L);
        return !direction.isDeleteRequested()
                && (revision >= direction.getRevision() || direction.precedesEndpointMove())
                && direction.getInherited() == null
                && !context.counters().isRevisionAfterLoss(direction.getRevision());
    }
}
