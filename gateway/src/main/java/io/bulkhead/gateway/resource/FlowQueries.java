package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.parent.FlowMirror;
import io.bulkhead.gateway.parent.InventoryIndex;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.gateway.parent.ScanQueue;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowHistory;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetHistory;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads flows from the mirror, once it is as new as the leader. */
public final class FlowQueries {
    private static final int DEFAULT_PAGE_SIZE = 1_000;
    private static final int MAX_PAGE_SIZE = 10_000;
    private static final long MAX_WAIT_MS = 60_000;

    /** During a large reroute, each scans a queue of up to 300,000 changes. */
    private static final int MAX_HISTORY_REQUEST_COUNT = 16;

    private static final Pattern DURATION = Pattern.compile("([0-9]{1,9}(?:\\.[0-9]{1,3})?)(ms|s|m)");

    private record Page(List<FlowView> flows, @Nullable String nextCursor, long sequence) {}

    private record Export(List<FlowSpec> flows, long sequence) {}

    private record History(String id, List<HistoryEntry> entries) {}

    private record HistoryEntry(
            long changedAtMs,
            long revision,
            FlowState state,
            ChangeCause cause,
            @Nullable RefusalReason reason,
            @Nullable String detail,
            @Nullable String destination,
            List<FlowView.Path> paths) {}

    private final ParentLink parent;
    private final FlowMirror mirror;
    private final LostPaths lostPaths;
    private final FlowWaiters waiters;
    private final ScanQueue historyScans;

    public FlowQueries(Vertx vertx, ParentLink parent, LostPaths lostPaths) {
        this.lostPaths = lostPaths;
        this.parent = parent;
        this.mirror = parent.getMirror();
        this.waiters = new FlowWaiters(vertx);
        this.historyScans = new ScanQueue(vertx, parent, MAX_HISTORY_REQUEST_COUNT, true);
        mirror.addListener(waiters);
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("getFlow", this::getFlow);
        router.bindOperation("listFlows", this::listFlows);
        router.bindOperation("countFlows", this::countFlows);
        router.bindOperation("exportFlows", this::exportFlows);
        router.bindOperation("getFlowHistory", this::getFlowHistory);
    }

    private Future<?> getFlow(ApiRequest request) {
        String id = request.getPathFlowId("id");
        long waitMs = parseWaitMs(Objects.requireNonNullElse(request.findParameter("wait"), "0s"));
        boolean includeDeleted = request.getFlagParameter("include_deleted");
        return parent.awaitCurrentMirror()
                .compose(unused -> waitMs > 0 && requireFlow(id).getState() == FlowState.PENDING
                        ? awaitResolution(id, waitMs)
                        : Future.succeededFuture())
                .compose(unused -> {
                    FlowRecord flow = requireFlow(id);
                    if (flow.getState() == FlowState.DELETED && !includeDeleted) {
                        throw ProblemException.forField(404, "id", id, "was deleted at revision " + flow.getRevision());
                    }
                    request.getResponse().putHeader("ETag", FlowChanges.formatEntityTag(flow.getRevision()));
                    return request.sendJson(200, FlowView.create(flow, parent.getInventory()));
                });
    }

    /** A wait that times out may have missed its event, because the parent was lost or the mirror is being copied again. */
    private Future<Void> awaitResolution(String id, long waitMs) {
        return waiters.awaitChange(
                        Receivers.getRequestId(id), changed -> isResolved(FlowView.findPart(changed, id)), waitMs)
                .compose(unused -> {
                    FlowRecord flow = findFlow(id);
                    return flow == null || flow.getState() == FlowState.PENDING
                            ? parent.awaitCurrentMirror()
                            : Future.succeededFuture();
                });
    }

    private Future<?> listFlows(ApiRequest request) {
        int limit = (int) request.getLongParameter("limit", 1, MAX_PAGE_SIZE, DEFAULT_PAGE_SIZE);
        String cursor = Objects.requireNonNullElse(request.findParameter("cursor"), "");
        return sendScan(request, () -> {
            InventoryIndex inventory = parent.getInventory();
            List<FlowRecord> flows =
                    mirror.listFlows(cursor, FlowFilter.parseFilter(request, inventory, lostPaths), limit + 1);
            String nextCursor =
                    flows.size() > limit ? flows.get(limit - 1).getSpec().getId() : null;
            long sequence = mirror.getSequence();
            return () -> new Page(
                    flows.stream()
                            .limit(limit)
                            .map(flow -> FlowView.create(flow, inventory))
                            .toList(),
                    nextCursor,
                    sequence);
        });
    }

    private Future<?> countFlows(ApiRequest request) {
        return sendScan(request, () -> {
            Predicate<FlowRecord> filter = FlowFilter.parseFilter(request, parent.getInventory(), lostPaths);
            int count = mirror.listFlows("", filter, Integer.MAX_VALUE).size();
            return () -> Map.of("count", count);
        });
    }

    /** Pages would lack a flow that is put again under an earlier ID between two of them. */
    private Future<?> exportFlows(ApiRequest request) {
        return sendScan(request, () -> {
            request.requireResponseCapacity();
            // Importing a pending delete would revive the flow.
            Predicate<FlowRecord> filter = FlowFilter.parseFilter(request, parent.getInventory(), lostPaths)
                    .and(flow -> !flow.getDeleteRequested() || flow.getState() == FlowState.DELETED);
            List<FlowRecord> flows = mirror.listFlows("", filter, Integer.MAX_VALUE);
            long sequence = mirror.getSequence();
            return () -> new Export(flows.stream().map(FlowRecord::getSpec).toList(), sequence);
        });
    }

    /** Runs {@code scan} on a complete mirror at the request's turn, and builds its response on a worker. */
    private Future<?> sendScan(ApiRequest request, Supplier<Supplier<Object>> scan) {
        return parent.awaitCurrentMirror().compose(unused -> {
            long sequence = mirror.getSequence();
            // The mirror may have begun a new copy during the wait.
            return request.sendSnapshotJson(
                    () -> (mirror.hasReached(sequence) ? Future.<Void>succeededFuture() : parent.awaitCurrentMirror())
                            .map(complete -> scan.get()));
        });
    }

    private Future<?> getFlowHistory(ApiRequest request) {
        String id = request.getPathFlowId("id");
        return parent.awaitCurrentMirror()
                .compose(unused -> fetchJoinedHistory(request, requireFlow(id)))
                .compose(entries -> request.sendJson(200, new History(id, entries)));
    }

    /** A stream's own history has the latest changes of all its receivers, including former ones. */
    private Future<List<HistoryEntry>> fetchJoinedHistory(ApiRequest request, FlowRecord flow) {
        if (flow.getReceiversCount() == 0) {
            return fetchHistory(request, flow.getSpec());
        }
        List<FlowRecord> parts =
                Stream.concat(flow.getReceiversList().stream(), Stream.of(flow)).toList();
        return Futures.collectLists(parts, part -> fetchHistory(request, part.getSpec()))
                .map(entries -> entries.stream()
                        .distinct()
                        .sorted(Comparator.comparingLong(HistoryEntry::changedAtMs)
                                .thenComparingLong(HistoryEntry::revision))
                        .toList());
    }

    private Future<List<HistoryEntry>> fetchHistory(ApiRequest request, FlowSpec flow) {
        return historyScans
                .sendRequest(
                        request.getOwner(),
                        GatewayMessage.newBuilder()
                                .setGetHistory(GetHistory.newBuilder().setFlowId(flow.getId())))
                .map(reply -> reply.getFlowHistory().getEntriesList().stream()
                        .map(entry -> describeEntry(flow, entry))
                        .toList());
    }

    private HistoryEntry describeEntry(FlowSpec flow, FlowHistory.Entry entry) {
        InventoryIndex inventory = parent.getInventory();
        String sourceDomainId = entry.hasSourceDomain()
                ? inventory.getDomainId(entry.getSourceDomain())
                : inventory.getEndpointDomainId(flow.getSource());
        List<FlowView.Path> paths = new ArrayList<>();
        for (FlowHistory.Path path : entry.getPathsList()) {
            String role = FlowView.Path.getRole(paths.size(), entry.getIsDuplicated());
            paths.add(FlowView.Path.create(inventory, sourceDomainId, role, path.getLinksList(), path.getLatencyUs()));
        }
        boolean isRefused = entry.getState() == FlowState.REFUSED;
        return new HistoryEntry(
                entry.getChangedAtMs(),
                entry.getRevision(),
                entry.getState(),
                entry.getCause(),
                isRefused ? entry.getRefusal().getReason() : null,
                isRefused ? entry.getRefusal().getDetail() : null,
                entry.getDestination().isEmpty() ? FlowView.findReceiver(flow) : entry.getDestination(),
                paths);
    }

    private static boolean isResolved(@Nullable FlowRecord flow) {
        return flow == null || flow.getState() != FlowState.PENDING;
    }

    private @Nullable FlowRecord findFlow(String id) {
        return FlowView.findPart(mirror.findFlow(Receivers.getRequestId(id)), id);
    }

    private FlowRecord requireFlow(String id) {
        FlowRecord flow = findFlow(id);
        if (flow == null) {
            throw ProblemException.forField(404, "id", id, "no such flow");
        }
        return flow;
    }

    private static long parseWaitMs(String text) {
        Matcher matcher = DURATION.matcher(text);
        if (matcher.matches()) {
            int unitMs = switch (matcher.group(2)) {
                case "ms" -> 1;
                case "s" -> 1_000;
                default -> 60_000;
            };
            long waitMs = Math.round(Double.parseDouble(matcher.group(1)) * unitMs);
            if (waitMs <= MAX_WAIT_MS) {
                return waitMs;
            }
        }
        throw new InvalidFieldException("wait", text, "must be a duration of at most 60s, such as 500ms or 5s");
    }
}
