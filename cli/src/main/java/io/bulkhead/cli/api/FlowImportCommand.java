package io.bulkhead.cli.api;

import com.google.common.collect.Lists;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.ChangeResult;
import io.bulkhead.client.Flow;
import io.bulkhead.client.FlowQuery;
import io.bulkhead.client.Problem;
import io.bulkhead.model.FlowFiles;
import io.bulkhead.model.FlowSheet;
import io.bulkhead.model.FlowSheet.Row;
import io.bulkhead.model.FlowSheet.RowError;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Create or replace the flows of a CSV or JSON Lines file.",
            "Validates every row first, and changes nothing if one is invalid. A rerun leaves unchanged flows alone.",
            "A stored flow keeps each rule for which the file has no column."
        })
final class FlowImportCommand extends ApiCommand {
    private static final int MAX_PRINTED_ERROR_COUNT = 50;
    private static final int MAX_PRINTED_ID_COUNT = 50;
    private static final long POLL_INTERVAL_MS = 200;

    /** Well below the 10 batches that a gateway accepts at once. */
    private static final int VALIDATION_THREAD_COUNT = 6;

    private record Summary(
            boolean dryRun,
            int validCount,
            int importedCount,
            List<RowError> errors,
            Map<String, Integer> keptRuleCounts,
            @Nullable Difference difference,
            @Nullable States states) {}

    /** How the valid rows compare with the stored flows. */
    private record Difference(int newCount, int unchangedCount, List<String> replacedIds) {}

    /** {@code revision} is null for a pending flow, which may be a delete that no precondition matches. */
    private record StoredFlow(FlowSpec spec, @Nullable Long revision) {}

    private record States(long installed, long refused, long pending) {}

    @Parameters(paramLabel = "FILE", description = "A .csv or .jsonl file, optionally with .gz.")
    private Path file;

    @Option(names = "--dry-run", description = "Only validate the rows, and compare them with the stored flows.")
    private boolean dryRun;

    @Option(names = "--skip-invalid", description = "Import the valid rows even if others are invalid.")
    private boolean skipInvalid;

    @Option(
            names = "--wait",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "Wait up to this long until no imported flow is pending. Exits with 3 if one is refused.")
    private @Nullable Duration waitTimeout;

    private final List<RowError> errors = new ArrayList<>();
    private final Map<String, StoredFlow> storedFlows = new HashMap<>();

    @Override
    protected int execute(BulkheadClient client) throws IOException, InterruptedException {
        FlowSheet sheet = FlowFiles.readSheet(file);
        if (sheet.getRows().isEmpty() && sheet.getErrors().isEmpty()) {
            throw new IOException(file + ": the file has no flows");
        }
        if (!sheet.getIgnoredColumns().isEmpty()) {
            printMessage("Warning: ignoring the unknown columns " + String.join(", ", sheet.getIgnoredColumns()));
        }
        errors.addAll(sheet.getErrors());
        client.forEachFlow(
                FlowQuery.ALL,
                flow -> storedFlows.put(
                        flow.id(),
                        new StoredFlow(flow.spec(), flow.state() == FlowState.PENDING ? null : flow.revision())));
        FlowLimitCheck.checkLimits(
                client,
                sheet.getRows().stream()
                        .map(Row::spec)
                        .filter(spec -> !storedFlows.containsKey(spec.getId()))
                        .toList());
        List<Row> validRows = validateRows(client, sheet.getRows());
        List<Row> importedRows =
                !dryRun && (errors.isEmpty() || skipInvalid) ? importRows(client, validRows) : List.of();
        States states =
                waitTimeout == null || importedRows.isEmpty() ? null : awaitStates(client, importedRows, waitTimeout);

        errors.sort(Comparator.comparingLong(RowError::lineNumber));
        Difference difference = dryRun ? compareRows(validRows) : null;
        Summary summary = new Summary(
                dryRun,
                validRows.size(),
                importedRows.size(),
                errors,
                countKeptRules(dryRun ? validRows : importedRows),
                difference,
                states);
        printResult(summary, () -> printSummary(summary));
        if (!errors.isEmpty()) {
            return 1;
        }
        return states != null && states.refused() > 0 ? FlowPutCommand.REFUSED_EXIT_CODE : 0;
    }

    /** Returns the valid rows. Validation changes nothing, so the batches are sent in parallel. */
    private List<Row> validateRows(BulkheadClient client, List<Row> rows) throws IOException, InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(VALIDATION_THREAD_COUNT);
        try {
            List<Future<List<ChangeResult>>> responses = Lists.partition(rows, BulkheadClient.MAX_BATCH_SIZE).stream()
                    .map(batch -> executor.submit(() -> client.submitBatch(createPuts(batch), true)))
                    .toList();
            List<ChangeResult> results = new ArrayList<>();
            for (Future<List<ChangeResult>> response : responses) {
                results.addAll(response.get());
            }
            return collectAcceptedRows(rows, results);
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        } finally {
            executor.shutdownNow();
        }
    }

    /** Returns the imported rows. Batches are sent in file order, which decides the flows that get scarce capacity. */
    private List<Row> importRows(BulkheadClient client, List<Row> rows) throws IOException {
        List<ChangeResult> results = new ArrayList<>();
        for (List<Row> batch : Lists.partition(rows, BulkheadClient.MAX_BATCH_SIZE)) {
            results.addAll(client.submitBatch(createPuts(batch), false));
            if (rows.size() > BulkheadClient.MAX_BATCH_SIZE) {
                printMessage("Sent " + results.size() + " of " + rows.size() + " rows");
            }
        }
        return collectAcceptedRows(rows, results);
    }

    private List<Change> createPuts(List<Row> rows) {
        return rows.stream().map(this::createPut).toList();
    }

    /** The precondition protects a rule that another operator sets during the import. */
    private Change createPut(Row row) {
        StoredFlow stored = storedFlows.get(row.spec().getId());
        return stored == null || row.omittedFields().isEmpty()
                ? Change.createPut(row.spec())
                : Change.createPut(row.mergeSpec(stored.spec())).withExpectedRevision(stored.revision());
    }

    /** Counts, by field, the flows that keep a stored rule because their row omits it. */
    private Map<String, Integer> countKeptRules(List<Row> rows) {
        Map<String, Integer> counts = new TreeMap<>();
        for (Row row : rows) {
            StoredFlow stored = storedFlows.get(row.spec().getId());
            for (FieldDescriptor field : row.omittedFields()) {
                if (stored != null
                        && !stored.spec().getField(field).equals(row.spec().getField(field))) {
                    counts.merge(field.getName(), 1, Integer::sum);
                }
            }
        }
        return counts;
    }

    /** Also adds an error for each rejected row. */
    private List<Row> collectAcceptedRows(List<Row> rows, List<ChangeResult> results) {
        List<Row> acceptedRows = new ArrayList<>();
        for (int index = 0; index < rows.size(); index++) {
            Problem problem = results.get(index).problem();
            if (problem == null) {
                acceptedRows.add(rows.get(index));
            } else {
                errors.add(new RowError(rows.get(index).lineNumber(), problem.detail()));
            }
        }
        return acceptedRows;
    }

    private Difference compareRows(List<Row> rows) {
        int newCount = 0;
        List<String> replacedIds = new ArrayList<>();
        for (Row row : rows) {
            StoredFlow stored = storedFlows.get(row.spec().getId());
            if (stored == null) {
                newCount++;
            } else if (!stored.spec().equals(row.mergeSpec(stored.spec()))) {
                replacedIds.add(row.spec().getId());
            }
        }
        return new Difference(newCount, rows.size() - newCount - replacedIds.size(), replacedIds);
    }

    private static States awaitStates(BulkheadClient client, List<Row> rows, Duration timeout)
            throws IOException, InterruptedException {
        Set<String> ids = rows.stream().map(row -> row.spec().getId()).collect(Collectors.toSet());
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        long pendingCount = countFlows(client, ids, "pending");
        while (pendingCount > 0 && System.nanoTime() - deadlineNs < 0) {
            Thread.sleep(POLL_INTERVAL_MS);
            pendingCount = countFlows(client, ids, "pending");
        }
        long refusedCount = countFlows(client, ids, "refused");
        return new States(ids.size() - refusedCount - pendingCount, refusedCount, pendingCount);
    }

    private static long countFlows(BulkheadClient client, Set<String> ids, String state) throws IOException {
        return client.listFlows(FlowQuery.ALL.withFilter("state", state)).stream()
                .map(Flow::id)
                .filter(ids::contains)
                .count();
    }

    private void printSummary(Summary summary) {
        errors.stream().limit(MAX_PRINTED_ERROR_COUNT).forEach(error -> printMessage(file + ": " + error));
        if (errors.size() > MAX_PRINTED_ERROR_COUNT) {
            printMessage((errors.size() - MAX_PRINTED_ERROR_COUNT) + " more errors; --json lists them all");
        }
        String counts = "Rows: " + summary.validCount() + " valid, " + errors.size() + " invalid, "
                + summary.importedCount() + " imported.";
        if (dryRun) {
            printLine(counts + " This was a dry run.");
        } else if (!errors.isEmpty() && summary.importedCount() == 0 && !skipInvalid) {
            printLine(counts + " Correct the file, or pass --skip-invalid.");
        } else {
            printLine(counts);
        }
        summary.keptRuleCounts()
                .forEach((field, count) ->
                        printLine(count + " flows keep their stored " + field + ", which the file omits."));
        Difference difference = summary.difference();
        if (difference != null) {
            printLine("Flows: " + difference.newCount() + " new, "
                    + difference.replacedIds().size() + " replaced, " + difference.unchangedCount() + " unchanged.");
            difference.replacedIds().stream()
                    .limit(MAX_PRINTED_ID_COUNT)
                    .forEach(id -> printLine("Would replace " + id));
        }
        States states = summary.states();
        if (states != null) {
            printLine("Flows: " + states.installed() + " installed, " + states.refused() + " refused, "
                    + states.pending() + " pending.");
            if (states.refused() > 0) {
                printMessage("'bulkhead flow list --state refused' shows the reasons.");
            }
        }
    }
}
