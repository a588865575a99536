package io.bulkhead.gateway.resource;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.http.RequestObject;
import io.bulkhead.gateway.parent.InventoryIndex;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.network.Addresses;
import io.bulkhead.protocol.DiscardOrphans;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.ListOrphans;
import io.bulkhead.protocol.Orphan;
import io.bulkhead.protocol.Outcome;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lists and discards the ingress entries that the parent's log lacks. */
public final class OrphanResource {
    private static final int MAX_PAGE_SIZE = 1_000;
    private static final int MAX_DISCARD_COUNT = 1_000;
    private static final int MAX_ID_LENGTH = 256;

    private record OrphanView(
            String id,
            String state,
            String domain,
            String source,
            @Nullable String destination,
            @Nullable String destinationIp,
            @Nullable IpProtocol protocol,
            int port,
            boolean reverse,
            @Nullable String match,
            int bandwidthKbps,
            int pathCount,
            @Nullable String storedFlowId,
            @Nullable FlowSpec spec,
            long revision) {}

    private record Page(List<OrphanView> orphans, @Nullable String nextCursor, List<String> unreadDomains) {}

    private record DiscardResult(List<String> discarded, List<String> notFound) {}

    private final ParentLink parent;
    private final ChangeSender sender;

    public OrphanResource(ParentLink parent, ChangeSender sender) {
        this.parent = parent;
        this.sender = sender;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("listOrphans", this::listOrphans);
        router.bindOperation("discardOrphans", this::discardOrphans);
    }

    private Future<?> listOrphans(ApiRequest request) {
        ListOrphans.Builder query = ListOrphans.newBuilder()
                .setCursor(Objects.requireNonNullElse(request.findParameter("cursor"), ""))
                .setLimit((int) request.getLongParameter("limit", 1, MAX_PAGE_SIZE, MAX_PAGE_SIZE));
        return parent.sendRequest(GatewayMessage.newBuilder().setListOrphans(query))
                .map(reply -> reply.getOrphanPage())
                .compose(page -> request.sendJson(
                        200,
                        new Page(
                                page.getOrphansList().stream()
                                        .map(orphan -> describeOrphan(orphan, parent.getInventory()))
                                        .toList(),
                                findText(page.getNextCursor()),
                                page.getUnreadDomainsList())));
    }

    private static OrphanView describeOrphan(Orphan orphan, InventoryIndex inventory) {
        boolean isPlain = !orphan.hasMatch();
        return new OrphanView(
                orphan.getId(),
                orphan.getIsDiscarded() ? "discarding" : "kept",
                inventory.getEndpointDomainId(orphan.getSource()),
                orphan.getSource(),
                findText(orphan.getDestination()),
                isPlain ? Addresses.formatIp(orphan.getDestinationIp()) : null,
                isPlain ? orphan.getProtocol() : null,
                isPlain ? orphan.getPort() : orphan.getMatch().getPort(),
                orphan.getReverse(),
                isPlain
                        ? null
                        : PacketMatches.formatMatch(
                                PacketMatches.toSpec(orphan.getMatch()).build()),
                orphan.getBandwidthKbps(),
                orphan.getVersionsCount(),
                findText(orphan.getStoredFlowId()),
                orphan.hasSpec() ? orphan.getSpec() : null,
                orphan.getRevision());
    }

    private static @Nullable String findText(String field) {
        return field.isEmpty() ? null : field;
    }

    private Future<?> discardOrphans(ApiRequest request) {
        List<String> ids = parseIds(request.parseObject("ids"));
        return sender.sendChange(
                        request,
                        GatewayMessage.newBuilder()
                                .setDiscardOrphans(DiscardOrphans.newBuilder().addAllIds(ids)),
                        // The parent makes each discarded ID the subject of an entry.
                        ChangeSender.createAuditItem("orphan.discard", "", ""))
                .compose(reply -> {
                    DiscardResult result = new DiscardResult(new ArrayList<>(), new ArrayList<>());
                    for (int index = 0; index < ids.size(); index++) {
                        Outcome outcome = reply.getSubmitReply().getOutcomes(index);
                        (outcome.getCode() == Outcome.Code.ACCEPTED ? result.discarded() : result.notFound())
                                .add(ids.get(index));
                    }
                    return request.sendJson(202, result);
                });
    }

    private static List<String> parseIds(RequestObject body) {
        JsonNode ids = body.getNode("ids");
        if (!ids.isArray()
                || ids.isEmpty()
                || ids.size() > MAX_DISCARD_COUNT
                || !ids.valueStream()
                        .allMatch(id -> id.isTextual() && id.asText().length() <= MAX_ID_LENGTH)) {
            throw body.createError("ids", "must be an array of 1 to " + MAX_DISCARD_COUNT + " orphan IDs");
        }
        return ids.valueStream().map(JsonNode::asText).distinct().toList();
    }
}
