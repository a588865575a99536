package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.domain.DomainLinks;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.parent.InventoryIndex;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.protocol.Contingency;
import io.bulkhead.protocol.CutAssessment;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.Risk;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The N-1 report: the largest risks, the state of their plans, and what each cut would do. */
public final class ContingencyResource {
    private static final int DEFAULT_RISK_COUNT = 20;
    private static final int MAX_RISK_COUNT = 10_000;

    /** The assessment of a large risk takes seconds, so a page ends after this time. */
    private static final Duration PAGE_DURATION = Duration.ofSeconds(1);

    private record ContingencyView(
            Element.@Nullable Kind kind,
            @Nullable String id,
            @Nullable String domain,
            int pathCount,
            Contingency.PlanState plan,
            int plannedFlowCount,
            @Nullable Integer reroutedFlowCount,
            @Nullable List<String> degradedFlows,
            @Nullable List<String> strandedFlows) {}

    private record PageView(
            List<ContingencyView> contingencies,
            List<String> unansweredDomains,
            @Nullable String nextCursor) {}

    private record Row(Contingency contingency, @Nullable CutAssessment cut) {}

    private final ParentLink parent;
    private final ChangeSender sender;
    private final DomainLinks domains;

    public ContingencyResource(ParentLink parent, ChangeSender sender, DomainLinks domains) {
        this.parent = parent;
        this.sender = sender;
        this.domains = domains;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("listContingencies", this::listContingencies);
    }

    private Future<?> listContingencies(ApiRequest request) {
        long riskCount = request.getLongParameter("largest", 1, MAX_RISK_COUNT, DEFAULT_RISK_COUNT);
        boolean isPlansOnly = request.getFlagParameter("plans_only");
        String cursor = Objects.requireNonNullElse(request.findParameter("cursor"), "");
        if (!cursor.matches("[0-9a-f]*")) {
            throw ProblemException.forField(400, "cursor", cursor, "is not the next_cursor of a page");
        }
        long deadlineNs = System.nanoTime() + PAGE_DURATION.toNanos();
        ArrayDeque<Contingency> remaining = new ArrayDeque<>();
        List<Row> rows = new ArrayList<>();
        return sender.queueQuery(request, OperationQuery.newBuilder().setListContingencies(true))
                .compose(reply -> {
                    reply.getContingencies().getContingenciesList().stream()
                            .limit(riskCount)
                            .filter(contingency -> formatCursor(contingency).compareTo(cursor) >= 0)
                            .sorted(Comparator.comparing(ContingencyResource::formatCursor))
                            .forEach(
                                    isPlansOnly ? contingency -> rows.add(new Row(contingency, null)) : remaining::add);
                    return assessRisks(request, remaining, rows, deadlineNs);
                })
                .compose(unused -> describeInteriorRisks(rows))
                .compose(replies -> request.sendLargeJson(() ->
                        createPage(rows, replies, remaining.isEmpty() ? null : formatCursor(remaining.element()))));
    }

    /** Pages follow this order, since the order by size changes between requests. */
    private static String formatCursor(Contingency contingency) {
        return HexFormat.of().formatHex(contingency.getRisk().toByteArray());
    }

    private Future<Void> assessRisks(
            ApiRequest request, ArrayDeque<Contingency> remaining, List<Row> rows, long deadlineNs) {
        if (remaining.isEmpty() || (!rows.isEmpty() && System.nanoTime() - deadlineNs >= 0)) {
            return Future.succeededFuture();
        }
        Contingency contingency = remaining.remove();
        return sender.queueQuery(request, OperationQuery.newBuilder().setAssessRisk(contingency.getRisk()))
                .compose(reply -> {
                    rows.add(new Row(
                            contingency, reply.getCut().getUntracedDomainsCount() == 0 ? reply.getCut() : null));
                    return assessRisks(request, remaining, rows, deadlineNs);
                });
    }

    /** The IDs are keyed hashes, so one domain learns nothing from those of another. */
    private Future<Map<String, InteriorReply>> describeInteriorRisks(List<Row> rows) {
        List<Risk> risks = rows.stream()
                .map(row -> row.contingency().getRisk())
                .filter(Risk::hasInteriorId)
                .toList();
        InteriorRequest.Builder question = InteriorRequest.newBuilder();
        risks.forEach(risk -> question.getDescribeRisksBuilder().addIds(risk.getInteriorId()));
        return domains.broadcastRequest(
                risks.stream()
                        .map(risk -> parent.getInventory().getDomainId(risk.getDomain()))
                        .distinct()
                        .toList(),
                question);
    }

    private PageView createPage(List<Row> rows, Map<String, InteriorReply> replies, @Nullable String nextCursor) {
        return new PageView(
                rows.stream()
                        .map(row -> createView(row, replies))
                        .sorted(Comparator.comparingInt(view -> -view.pathCount()))
                        .toList(),
                rows.stream()
                        .map(Row::cut)
                        .filter(Objects::nonNull)
                        .flatMap(cut -> cut.getUnansweredDomainsList().stream())
                        .distinct()
                        .toList(),
                nextCursor);
    }

    private ContingencyView createView(Row row, Map<String, InteriorReply> replies) {
        Contingency contingency = row.contingency();
        Risk risk = contingency.getRisk();
        Element element = findElement(risk, replies);
        CutAssessment cut = row.cut();
        return new ContingencyView(
                element == null ? null : element.getKind(),
                element == null ? null : element.getId(),
                risk.hasInteriorId() ? parent.getInventory().getDomainId(risk.getDomain()) : null,
                contingency.getPathCount(),
                contingency.getPlanState(),
                contingency.getPlannedFlowCount(),
                cut == null ? null : cut.getReroutedFlowsCount(),
                cut == null ? null : WhatIfResource.sortIds(cut.getDegradedFlowsList()),
                cut == null ? null : WhatIfResource.sortIds(cut.getStrandedFlowsList()));
    }

    /** Returns null for a risk inside a domain that has declined or not answered. */
    private @Nullable Element findElement(Risk risk, Map<String, InteriorReply> replies) {
        InventoryIndex inventory = parent.getInventory();
        if (risk.hasInteriorId()) {
            InteriorReply reply = replies.get(inventory.getDomainId(risk.getDomain()));
            return reply == null ? null : reply.getRisksMap().get(risk.getInteriorId());
        }
        return Element.newBuilder()
                .setKind(risk.hasSharedSrlg() ? Element.Kind.SRLG : Element.Kind.LINK)
                .setId(
                        risk.hasSharedSrlg()
                                ? inventory.getSrlgId(risk.getSharedSrlg())
                                : inventory
                                        .listLinkIds(List.of(2 * risk.getBoundaryLink()))
                                        .get(0))
                .build();
    }
}
