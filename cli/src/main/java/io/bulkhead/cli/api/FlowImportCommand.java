package io.bulkhead.cli.api;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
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
import io.bulkhead.model.RefusalReason;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    private static final int MAX_UPLOAD_ROUND_COUNT = 5;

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

    private record StoredFlow(FlowSpec spec, long revision, boolean isRefused, boolean isInert) {}

    /** {@code deleted} counts the flows that another client has deleted since. */
    private record States(long installed, long refused, long pending, long deleted) {}

    @Parameters(paramLabel = "FILE", description = "A .csv or .jsonl file, optionally with .gz.")
    private Path file;

    @Option(names = "--dry-run", description = "Only validate the rows, and compare them with the stored flows.")
    private boolean dryRun;

    @Option(names = "--skip-invalid", description = "Import the valid rows even if others are invalid.")
    private boolean skipInvalid;

    @Option(
            names = "--wait",
            paramLabel = "DURATION",
            defaultValue = "2m",
            converter = DurationConverter.class,
            description =
                    "Wait up to this long until no imported flow is pending (default: ${DEFAULT-VALUE}). Exits with 3 if one is refused, and otherwise with 4 if one is still pending.")
    private Duration waitTimeout;

    private final List<RowError> errors = new ArrayList<>();
    private final Map<String, StoredFlow> storedFlows = new HashMap<>();

    @Override
    protected int execute(BulkheadClient client) throws IOException, InterruptedException {
        loadStoredFlows(client);
        FlowSheet sheet = FlowFiles.readSheet(file, Maps.transformValues(storedFlows, StoredFlow::spec));
        if (sheet.getRows().isEmpty() && sheet.getErrors().isEmpty()) {
            throw new IOException(file + ": the file has no flows");
        }
        if (skipInvalid && sheet.hasUnreadRows()) {
            throw new IOException(file + ": " + Iterables.getLast(sheet.getErrors())
                    + "; the later rows cannot be read, so nothing was imported");
        }
        if (!sheet.getIgnoredColumns().isEmpty()) {
            printMessage("Warning: ignoring the unknown columns " + String.join(", ", sheet.getIgnoredColumns()));
        }
        errors.addAll(sheet.getErrors());
        FlowLimitCheck.checkLimits(
                client,
                Maps.transformValues(storedFlows, StoredFlow::spec),
                sheet.getRows().stream()
                        .map(row -> row.mergeSpec(findStoredSpec(row)))
                        .toList());
        List<Row> validRows = validateRows(client, sheet.getRows());
        List<Row> importedRows =
                !dryRun && (errors.isEmpty() || skipInvalid) ? importRows(client, validRows) : List.of();
        States states = importedRows.isEmpty() ? null : awaitStates(client, importedRows, waitTimeout);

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
        return states == null ? 0 : ExitCodes.selectExitCode(states.refused() > 0, states.pending() > 0, waitTimeout);
    }

    private void loadStoredFlows(BulkheadClient client) throws IOException {
        storedFlows.clear();
        client.forEachFlow(FlowQuery.ALL, flow -> {
            if (!flow.deleteRequested()) {
                storedFlows.put(
                        flow.id(),
                        new StoredFlow(flow.spec(), flow.revision(), flow.state() == FlowState.REFUSED, isInert(flow)));
            }
        });
    }

    /** Such a request is only stored, and has neither a match nor a diversity group. */
    private static boolean isInert(Flow flow) {
        return flow.receivers().isEmpty()
                && flow.paths().isEmpty()
                && (flow.reason() == RefusalReason.WITHHELD || flow.reason() == RefusalReason.INVALID_REQUEST);
    }

    private @Nullable FlowSpec findStoredSpec(Row row) {
        StoredFlow stored = storedFlows.get(row.spec().getId());
        return stored == null ? null : stored.spec();
    }

    /** Returns the valid rows, and adds an error for each of the others. */
    private List<Row> validateRows(BulkheadClient client, List<Row> rows) throws IOException, InterruptedException {
        Map<Integer, String> errorsByIndex = PutValidation.findErrors(
                client,
                storedFlows.values().stream()
                        .filter(stored -> !stored.isInert())
                        .map(StoredFlow::spec)
                        .toList(),
                Maps.filterValues(storedFlows, StoredFlow::isRefused).keySet(),
                rows.stream().map(Row::spec).toList());
        errorsByIndex.forEach((index, error) -> addError(rows.get(index), error));
        return IntStream.range(0, rows.size())
                .filter(index -> !errorsByIndex.containsKey(index))
                .mapToObj(rows::get)
                .toList();
    }

    private void addError(Row row, String error) {
        errors.add(new RowError(row.lineNumber(), error + row.explainKeptFields(error, findStoredSpec(row))));
    }

    /** Returns the imported rows. A row whose flow another client has changed meanwhile is merged and sent again. */
    private List<Row> importRows(BulkheadClient client, List<Row> rows) throws IOException {
        List<Row> importedRows = new ArrayList<>();
        try {
            Map<Row, Problem> rejections = uploadRows(client, rows, importedRows);
            for (int round = 1;
                    round < MAX_UPLOAD_ROUND_COUNT
                            && rejections.values().stream().anyMatch(problem -> problem.status() == 412);
                    round++) {
                loadStoredFlows(client);
                rejections = uploadRows(client, List.copyOf(rejections.keySet()), importedRows);
            }
            rejections.forEach((row, problem) -> addError(row, problem.detail()));
        } catch (IOException e) {
            throw new IOException(
                    importedRows.size() + " of " + rows.size() + " rows are imported, and one more batch may be;"
                            + " run the import again: " + e.getMessage(),
                    e);
        }
        return importedRows;
    }

    /**
     * Adds the accepted rows to {@code importedRows}, and returns the others. Batches are sent in file order, which
     * decides the flows that get scarce capacity.
     */
    private Map<Row, Problem> uploadRows(BulkheadClient client, List<Row> rows, List<Row> importedRows)
            throws IOException {
        Map<Row, Problem> rejections = new LinkedHashMap<>();
        int sentCount = 0;
        for (List<Change> changes :
                Batches.partitionChanges(rows.stream().map(this::createPut).toList())) {
            List<Row> batch = rows.subList(sentCount, sentCount + changes.size());
            List<ChangeResult> results = client.submitBatch(changes, false);
            for (int index = 0; index < batch.size(); index++) {
                Problem problem = results.get(index).problem();
                if (problem == null) {
                    importedRows.add(batch.get(index));
                } else {
                    rejections.put(batch.get(index), problem);
                }
            }
            sentCount += batch.size();
            if (rows.size() > batch.size()) {
                printMessage("Sent " + sentCount + " of " + rows.size() + " rows");
            }
        }
        return rejections;
    }

    /** The precondition protects a rule that another operator sets during the import. */
    private Change createPut(Row row) {
        StoredFlow stored = storedFlows.get(row.spec().getId());
        Change put = Change.createPut(row.mergeSpec(findStoredSpec(row)));
        return row.omitsFields() ? put.withExpectedRevision(stored == null ? 0 : stored.revision()) : put;
    }

    /** Counts, by field, the flows that keep a stored rule because their row omits it. */
    private Map<String, Integer> countKeptRules(List<Row> rows) {
        Map<String, Integer> counts = new TreeMap<>();
        for (Row row : rows) {
            row.listKeptFields(findStoredSpec(row)).forEach(field -> counts.merge(field, 1, Integer::sum));
        }
        return counts;
    }

    private Difference compareRows(List<Row> rows) {
        int newCount = 0;
        List<String> replacedIds = new ArrayList<>();
        for (Row row : rows) {
            StoredFlow stored = storedFlows.get(row.spec().getId());
            if (stored == null) {
                newCount++;
            } else if (!stored.spec().equals(row.spec())) {
                replacedIds.add(row.spec().getId());
            }
        }
        return new Difference(newCount, rows.size() - newCount - replacedIds.size(), replacedIds);
    }

    private static States awaitStates(BulkheadClient client, List<Row> rows, Duration timeout)
            throws IOException, InterruptedException {
        Set<String> ids = rows.stream().map(row -> row.spec().getId()).collect(Collectors.toSet());
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        try {
            while (countFlows(client, ids, FlowQuery.ALL.withFilter("state", "pending"))
                            .contains(FlowState.PENDING)
                    && System.nanoTime() - deadlineNs < 0) {
                Thread.sleep(POLL_INTERVAL_MS);
            }
            Multiset<FlowState> states = countFlows(client, ids, FlowQuery.ALL);
            return new States(
                    states.count(FlowState.INSTALLED),
                    states.count(FlowState.REFUSED),
                    states.count(FlowState.PENDING),
                    ids.size() - states.size());
        } catch (IOException e) {
            throw new IOException(
                    rows.size() + " rows are imported, but their states are unknown: " + e.getMessage(), e);
        }
    }

    private static Multiset<FlowState> countFlows(BulkheadClient client, Set<String> ids, FlowQuery query)
            throws IOException {
        Multiset<FlowState> states = EnumMultiset.create(FlowState.class);
        client.forEachFlow(query, flow -> {
            if (ids.contains(flow.id()) && !flow.deleteRequested()) {
                states.add(flow.state());
            }
        });
        return states;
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
                    + states.pending() + " pending"
                    + (states.deleted() > 0 ? ", " + states.deleted() + " deleted meanwhile." : "."));
            if (states.refused() > 0) {
                printMessage("'bulkhead flow list --state refused' shows the reasons.");
            }
        }
    }
}
