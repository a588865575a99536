package io.bulkhead.cli.api;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.DiscardResult;
import io.bulkhead.client.Orphan;
import io.bulkhead.client.OrphanList;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowFiles;
import io.bulkhead.model.FlowSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "orphan",
        description = "List and discard the entries that switches forward and the parent has lost."
                + " To keep one, put its flow again.",
        subcommands = {OrphanCommand.ListOrphans.class, OrphanCommand.Discard.class})
public final class OrphanCommand {
    private static String describeUnread(List<String> domainIds) {
        return "Warning: the parent has not read every switch of " + String.join(", ", domainIds)
                + ", which may have further orphans";
    }

    /** Each receiver of a stream is an orphan. One that was refused a modification has an earlier request than the others. */
    static Collection<FlowSpec> selectLatestRequests(List<Orphan> orphansWithSpecs) {
        Map<String, FlowSpec> latestById = new LinkedHashMap<>();
        orphansWithSpecs.stream()
                .sorted(Comparator.comparingLong(Orphan::revision))
                .map(orphan -> Objects.requireNonNull(orphan.spec()))
                .forEach(spec -> latestById.put(spec.getId(), spec));
        return latestById.values();
    }

    @Command(name = "list", description = "List the orphans, in order of their matches.")
    static final class ListOrphans extends ApiCommand {
        @Option(
                names = "--export",
                paramLabel = "FILE",
                description = "Also write the requests that the domains still have to a .csv or .jsonl file."
                        + " Check it, and pass it to 'flow import' to keep those flows.")
        private @Nullable Path exportFile;

        @Override
        protected int execute(BulkheadClient client) throws IOException {
            OrphanList list = client.listOrphans();
            if (exportFile != null) {
                exportRequests(list.orphans(), exportFile);
            }
            Table<Orphan> table = new Table<Orphan>()
                    .addColumn("ID", Orphan::id)
                    .addColumn("STATE", Orphan::state)
                    .addColumn("SOURCE", Orphan::source)
                    .addColumn(
                            "DESTINATION",
                            orphan -> Objects.requireNonNullElse(
                                    orphan.destination(), Objects.requireNonNullElse(orphan.destinationIp(), "")))
                    .addColumn(
                            "PORT",
                            orphan -> (orphan.protocol() == null
                                            ? orphan.match()
                                            : EnumNames.formatName(orphan.protocol()) + "/" + orphan.port())
                                    + (orphan.reverse() ? " (replies)" : ""))
                    .addColumn("KBPS", Orphan::bandwidthKbps)
                    .addColumn(
                            "LOST FLOW",
                            orphan -> orphan.spec() == null ? "" : orphan.spec().getId())
                    .addColumn("STORED FLOW", orphan -> Objects.requireNonNullElse(orphan.storedFlowId(), ""));
            printResult(list, () -> table.print(getOutput(), list.orphans()));
            if (!list.unreadDomains().isEmpty()) {
                printMessage(describeUnread(list.unreadDomains()));
            }
            return 0;
        }

        private void exportRequests(List<Orphan> orphans, Path file) throws IOException {
            List<Orphan> requests = orphans.stream()
                    .filter(orphan -> !orphan.reverse() && orphan.state().equals("kept"))
                    .toList();
            List<Orphan> known =
                    requests.stream().filter(orphan -> orphan.spec() != null).toList();
            FlowFiles.writeAllRules(file, selectLatestRequests(known));
            printMessage("Exported " + known.size() + " of " + requests.size() + " lost requests to " + file
                    + (known.size() < requests.size() ? "; the others are known only by their matches" : ""));
        }
    }

    @Command(
            name = "discard",
            description = {
                "Remove orphans from their switches, and wait for that. Exits with 4 if one may still forward after the wait.",
                "One that has the match of a stored flow is replaced by that flow's request instead, without loss."
            })
    static final class Discard extends ApiCommand {
        private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

        private record Summary(List<String> discarded, List<String> pending, List<String> notFound) {}

        static final class Selection {
            @Parameters(paramLabel = "ID", arity = "1..*", description = "IDs from 'orphan list'.")
            private List<String> ids = List.of();

            @Option(names = "--all", required = true, description = "Every orphan that is listed now.")
            private boolean isAll;
        }

        @ArgGroup(multiplicity = "1")
        private Selection selection;

        @Option(
                names = "--wait",
                paramLabel = "DURATION",
                defaultValue = "10s",
                converter = DurationConverter.class,
                description = "How long to wait for the switches to confirm (default: ${DEFAULT-VALUE}).")
        private Duration waitTimeout;

        @Override
        protected int execute(BulkheadClient client) throws IOException, InterruptedException {
            DiscardResult result = client.discardOrphans(selection.isAll ? listAllIds(client) : selection.ids);
            List<String> pendingIds = waitForRemovals(client, Set.copyOf(result.discarded()));
            printResult(new Summary(result.discarded(), pendingIds, result.notFound()), () -> {
                int count = result.discarded().size() - pendingIds.size();
                printLine("Discarded " + count + (count == 1 ? " orphan" : " orphans"));
                pendingIds.forEach(id ->
                        printLine("Pending: the discard of " + id + " is stored, but no switch has confirmed it"));
            });
            result.notFound()
                    .forEach(id ->
                            printMessage(id + " is not an orphan, or has another version now: see 'orphan list'"));
            return result.notFound().isEmpty()
                    ? ExitCodes.selectExitCode(false, !pendingIds.isEmpty(), waitTimeout)
                    : 1;
        }

        private List<String> listAllIds(BulkheadClient client) throws IOException {
            OrphanList list = client.listOrphans();
            if (!list.unreadDomains().isEmpty()) {
                printMessage(describeUnread(list.unreadDomains()));
            }
            return list.orphans().stream().map(Orphan::id).toList();
        }

        /** Returns those of {@code ids} that are still listed after the wait. */
        private List<String> waitForRemovals(BulkheadClient client, Set<String> ids)
                throws IOException, InterruptedException {
            long deadlineNs = System.nanoTime() + waitTimeout.toNanos();
            while (true) {
                List<String> pendingIds = client.listOrphans().orphans().stream()
                        .map(Orphan::id)
                        .filter(ids::contains)
                        .toList();
                if (pendingIds.isEmpty() || System.nanoTime() - deadlineNs >= 0) {
                    return pendingIds;
                }
                Thread.sleep(POLL_INTERVAL.toMillis());
            }
        }
    }
}
