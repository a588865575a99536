package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.BulkheadClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "audit", description = "Show who changed what, and failed logins, newest first. Needs the admin role.")
public final class AuditCommand extends ApiCommand {
    @Option(names = "--actor", paramLabel = "NAME", description = "The name of a token.")
    private @Nullable String actor;

    @Option(
            names = "--action",
            paramLabel = "ACTION",
            description = "An action or its start, such as flow.put or login.")
    private @Nullable String action;

    @Option(names = "--subject", paramLabel = "ID", description = "The ID of a flow, domain, alarm or token.")
    private @Nullable String subject;

    @Option(names = "--since", paramLabel = "TIME", description = "A date in UTC, or an RFC 3339 time.")
    private @Nullable String since;

    @Option(names = "--limit", paramLabel = "N", description = "At most 10000 (default: ${DEFAULT-VALUE}).")
    private int limit = 50;

    @Option(names = "--before", paramLabel = "SEQUENCE", description = "Only entries older than this one.")
    private @Nullable String cursor;

    @Option(
            names = "--archive",
            paramLabel = "FILE",
            description = "Write all entries since the last archive to a new file of JSON Lines, and record that.")
    private @Nullable Path archiveFile;

    @Override
    protected int execute(BulkheadClient client) throws IOException {
        if (archiveFile != null) {
            if (actor != null || action != null || subject != null || cursor != null || since != null) {
                throw new IllegalArgumentException(
                        "--archive takes no filter, since it records all entries as archived");
            }
            long entryCount = new AuditArchiver(client).archiveEntries(archiveFile);
            printResult(
                    Map.of("archived_count", entryCount),
                    () -> printLine("Archived " + entryCount + " entries to " + archiveFile));
            return 0;
        }
        Map<String, String> parameters = new HashMap<>(Map.of("limit", Integer.toString(limit)));
        addParameter(parameters, "actor", actor);
        addParameter(parameters, "action", action);
        addParameter(parameters, "subject", subject);
        addParameter(parameters, "since", since);
        addParameter(parameters, "cursor", cursor);
        JsonNode page = client.getJson("/v1/audit", parameters);
        printTable(
                page,
                "entries",
                new Table<JsonNode>()
                        .addColumn("SEQUENCE", Table.selectText("sequence"))
                        .addColumn("TIME", Table.selectTime("time_ms"))
                        .addColumn("ACTOR", Table.selectText("actor"))
                        .addColumn("ADDRESS", Table.selectText("address"))
                        .addColumn("ACTION", Table.selectText("action"))
                        .addColumn("SUBJECT", Table.selectText("subject"))
                        .addColumn("REVISION", Table.selectText("revision"))
                        .addColumn("DETAIL", Table.selectText("detail")));
        if (page.hasNonNull("next_cursor")) {
            printMessage("Older entries follow with --before "
                    + page.get("next_cursor").asText());
        }
        return 0;
    }

    private static void addParameter(Map<String, String> parameters, String name, @Nullable String value) {
        if (value != null) {
            parameters.put(name, value);
        }
    }
}
