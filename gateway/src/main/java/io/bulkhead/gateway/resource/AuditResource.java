package io.bulkhead.gateway.resource;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.SharedUsage;
import io.bulkhead.protocol.AuditItem;
import io.bulkhead.protocol.AuditPage;
import io.bulkhead.protocol.AuditRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.ReadAudit;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Searches the audit log, from the newest entry backwards. */
public final class AuditResource {
    private static final int DEFAULT_PAGE_SIZE = 100;
    private static final int MAX_PAGE_SIZE = 10_000;

    /** Each holds a page of entries, and may read the whole log. */
    private static final int MAX_SEARCH_COUNT = 16;

    private record Page(List<AuditEntry> entries, @Nullable String nextCursor, long archivedSequence) {}

    private final ParentLink parent;
    private final ChangeSender sender;
    private final SharedUsage searches = new SharedUsage();

    public AuditResource(ParentLink parent, ChangeSender sender) {
        this.sender = sender;
        this.parent = parent;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("listAuditEntries", this::listEntries);
        router.bindOperation("markAuditArchived", this::markArchived);
    }

    private Future<?> markArchived(ApiRequest request) {
        long sequence = request.parseObject("sequence").getLong("sequence", 1, Long.MAX_VALUE);
        return sender.sendChange(
                        request,
                        GatewayMessage.newBuilder().setArchiveAudit(sequence),
                        ChangeSender.createAuditItem("audit.archive", "", "up to " + sequence))
                .compose(unused -> request.getResponse().setStatusCode(204).end());
    }

    private Future<?> listEntries(ApiRequest request) {
        Search search = new Search(request);
        if (!searches.hasRoom(request.getOwner(), 1, MAX_SEARCH_COUNT)) {
            throw ProblemException.forUsage(searches, request.getOwner(), "reads of the audit log in progress");
        }
        searches.addAmount(request.getOwner(), 1);
        return search.readNextPage().andThen(unused -> searches.addAmount(request.getOwner(), -1));
    }

    /** One request's scan. The parent sends raw pages; a worker thread decodes and filters them. */
    private final class Search {
        private final ApiRequest request;
        private final int limit;
        private final @Nullable String actor;
        private final @Nullable String action;
        private final @Nullable String subject;
        private final List<AuditEntry> entries = new ArrayList<>();
        private final long sinceMs;
        private long cursor;

        Search(ApiRequest request) {
            this.request = request;
            limit = (int) request.getLongParameter("limit", 1, MAX_PAGE_SIZE, DEFAULT_PAGE_SIZE);
            cursor = request.getLongParameter("cursor", 1, Long.MAX_VALUE, Long.MAX_VALUE);
            sinceMs = request.getTimeParameterMs("since", 0);
            actor = request.findParameter("actor");
            action = request.findParameter("action");
            subject = request.findParameter("subject");
        }

        Future<Void> readNextPage() {
            return parent.sendRequest(GatewayMessage.newBuilder()
                            .setReadAudit(ReadAudit.newBuilder().setBeforeSequence(cursor)))
                    .compose(reply -> reply.getAuditPage().getEntriesCount() == 0
                            ? request.sendLargeJson(() ->
                                    new Page(entries, null, reply.getAuditPage().getArchivedSequence()))
                            : request.runOnWorker(() -> scanPage(reply.getAuditPage()))
                                    .compose(isFull -> isFull
                                            ? request.sendLargeJson(() -> new Page(
                                                    entries,
                                                    Long.toString(cursor),
                                                    reply.getAuditPage().getArchivedSequence()))
                                            : readNextPage()));
        }

        /** Returns true if a matching entry remains beyond the limit. */
        private boolean scanPage(AuditPage page) throws InvalidProtocolBufferException {
            for (AuditPage.Entry stored : page.getEntriesList()) {
                AuditRecord record = AuditRecord.parseFrom(stored.getRecord());
                int itemCount = (int) Math.min(record.getItemsCount(), cursor - stored.getSequence());
                for (int index = itemCount - 1; index >= 0; index--) {
                    AuditItem item = record.getItems(index);
                    if (isMatch(record, item)) {
                        if (entries.size() == limit) {
                            return true;
                        }
                        entries.add(AuditEntry.create(stored.getSequence() + index, record, item));
                    }
                    cursor = stored.getSequence() + index;
                }
            }
            return false;
        }

        private boolean isMatch(AuditRecord record, AuditItem item) {
            return record.getTimeMs() >= sinceMs
                    && (actor == null || actor.equals(record.getActor()))
                    && (action == null || item.getAction().startsWith(action))
                    && (subject == null || subject.equals(item.getSubject()));
        }
    }
}
