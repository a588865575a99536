package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.availability.Availability;
import io.bulkhead.gateway.availability.AvailabilityRecorder;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.io.SpreadsheetText;
import io.bulkhead.protocol.FlowRecord;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.jspecify.annotations.Nullable;

/** Reports the availability of flows, as this gateway has observed it. */
public final class AvailabilityResource {
    private static final long DEFAULT_PERIOD_MS = Duration.ofDays(30).toMillis();

    /** Each holds a row for every flow. */
    private static final int MAX_REPORT_COUNT = 2;

    private static final CSVFormat CSV_FORMAT = CSVFormat.RFC4180
            .builder()
            .setRecordSeparator('\n')
            .setHeader(
                    "id",
                    "description",
                    "priority",
                    "from",
                    "to",
                    "availability_percent",
                    "ok_s",
                    "degraded_s",
                    "down_s",
                    "unknown_s",
                    "outage_count",
                    "longest_outage_s",
                    "path_failure_count")
            .get();

    private record Period(long fromMs, long toMs) {}

    /** {@code priority} is null once the parent has forgotten a deleted flow. */
    private record Row(
            String id,
            String description,
            @Nullable Integer priority,
            @Nullable BigDecimal availabilityPercent,
            long okMs,
            long degradedMs,
            long downMs,
            long unknownMs,
            int outageCount,
            long longestOutageMs,
            int pathFailureCount) {
        Row(Availability flow, @Nullable FlowSpec spec) {
            this(
                    flow.id(),
                    spec == null ? "" : spec.getDescription(),
                    spec == null ? null : spec.getPriority(),
                    flow.computePercent(),
                    flow.okMs(),
                    flow.degradedMs(),
                    flow.downMs(),
                    flow.unknownMs(),
                    flow.outages().size(),
                    flow.outages().stream()
                            .mapToLong(Availability.Outage::downMs)
                            .max()
                            .orElse(0),
                    flow.pathFailureCount());
        }
    }

    private record FlowReport(String gateway, long fromMs, long toMs, Row flow, List<Availability.Outage> outages) {}

    private record Report(String gateway, long fromMs, long toMs, List<Row> flows) {}

    private final String gatewayName;
    private final ParentLink parent;
    private final AvailabilityRecorder recorder;
    private final LostPaths lostPaths;
    private int reportCount;

    public AvailabilityResource(
            String gatewayName, ParentLink parent, AvailabilityRecorder recorder, LostPaths lostPaths) {
        this.lostPaths = lostPaths;
        this.gatewayName = gatewayName;
        this.parent = parent;
        this.recorder = recorder;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("getFlowAvailability", this::getFlowAvailability);
        router.bindOperation(
                "listAvailability", request -> sendReport(request, report -> request.sendLargeJson(() -> report)));
        router.bindOperation(
                "exportAvailability",
                request -> sendReport(
                        request,
                        report -> request.runOnWorker(() -> formatCsv(report))
                                .compose(csv -> request.sendBody(200, "text/csv; charset=utf-8", csv))));
    }

    private Future<?> getFlowAvailability(ApiRequest request) {
        String id = request.getPathId("id");
        return fetchPeriod(request)
                .compose(period -> recorder.readFlow(id, period.fromMs(), period.toMs())
                        .compose(stored -> {
                            FlowRecord flow = parent.getMirror().findFlow(id);
                            if (stored.isEmpty() && flow == null) {
                                throw ProblemException.forField(404, "id", id, "no such flow");
                            }
                            Availability availability = stored.orElse(new Availability(id, 0, 0, 0, 0, 0, List.of()));
                            Row row = new Row(availability, flow == null ? null : flow.getSpec());
                            return request.sendJson(
                                    200,
                                    new FlowReport(
                                            gatewayName, period.fromMs(), period.toMs(), row, availability.outages()));
                        }));
    }

    private Future<?> sendReport(ApiRequest request, Function<Report, Future<Void>> sender) {
        request.requireResponseCapacity();
        if (reportCount == MAX_REPORT_COUNT) {
            throw new ProblemException(
                    429, "the gateway has " + MAX_REPORT_COUNT + " availability reports in progress");
        }
        reportCount++;
        return fetchPeriod(request)
                .compose(period -> createReport(request, period))
                .andThen(unused -> reportCount--)
                .compose(sender);
    }

    /** A filter needs the flow's record, so only a report without one has the deleted flows. */
    private Future<Report> createReport(ApiRequest request, Period period) {
        boolean hasFilter = FlowFilter.hasFilter(request);
        Predicate<FlowRecord> filter =
                hasFilter ? FlowFilter.parseFilter(request, parent.getInventory(), lostPaths) : flow -> true;
        Map<String, FlowSpec> specs = new HashMap<>();
        parent.getMirror()
                .listFlows("", filter, Integer.MAX_VALUE)
                .forEach(flow -> specs.put(flow.getSpec().getId(), flow.getSpec()));
        return recorder.readFlows(
                        id -> !hasFilter || specs.containsKey(id),
                        period.fromMs(),
                        period.toMs(),
                        flow -> new Row(flow, specs.get(flow.id())))
                .map(rows -> new Report(gatewayName, period.fromMs(), period.toMs(), rows));
    }

    /** A period ends no later than now. */
    private Future<Period> fetchPeriod(ApiRequest request) {
        return recorder.awaitCurrentStore().map(nowMs -> {
            long toMs = Math.min(nowMs, request.getTimeParameterMs("to", nowMs));
            long fromMs = request.getTimeParameterMs("from", toMs - DEFAULT_PERIOD_MS);
            if (fromMs >= toMs) {
                throw new InvalidFieldException(
                        "from",
                        String.valueOf(request.findParameter("from")),
                        "must be before " + Instant.ofEpochMilli(toMs));
            }
            return new Period(fromMs, toMs);
        });
    }

    private static Buffer formatCsv(Report report) throws IOException {
        StringBuilder text = new StringBuilder();
        String from = Instant.ofEpochMilli(report.fromMs()).toString();
        String to = Instant.ofEpochMilli(report.toMs()).toString();
        try (CSVPrinter printer = new CSVPrinter(text, CSV_FORMAT)) {
            for (Row row : report.flows()) {
                printer.printRecord(
                        row.id(),
                        row.description().isEmpty() ? null : SpreadsheetText.escapeCell(row.description()),
                        row.priority(),
                        from,
                        to,
                        row.availabilityPercent(),
                        toSeconds(row.okMs()),
                        toSeconds(row.degradedMs()),
                        toSeconds(row.downMs()),
                        toSeconds(row.unknownMs()),
                        row.outageCount(),
                        toSeconds(row.longestOutageMs()),
                        row.pathFailureCount());
            }
        }
        return Buffer.buffer(text.toString());
    }

    private static BigDecimal toSeconds(long durationMs) {
        return BigDecimal.valueOf(durationMs, 3);
    }
}
