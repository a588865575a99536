package io.bulkhead.cli.api;

import io.bulkhead.client.FlowQuery;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select flows. */
final class FlowFilterOptions {
    @Option(names = "--state", paramLabel = "STATE", description = "pending, installed, refused or deleted.")
    private @Nullable String state;

    @Option(names = "--reason", paramLabel = "REASON", description = "A refusal reason, such as no_capacity.")
    private @Nullable String reason;

    @Option(names = "--health", paramLabel = "HEALTH", description = "ok, degraded, down or unknown.")
    private @Nullable String health;

    @Option(names = "--source", paramLabel = "ENDPOINT", description = "Flows from this endpoint.")
    private @Nullable String source;

    @Option(names = "--destination", paramLabel = "ENDPOINT", description = "Flows to this endpoint.")
    private @Nullable String destination;

    @Option(names = "--domain", paramLabel = "DOMAIN", description = "Flows that start in, end in or cross it.")
    private @Nullable String domain;

    @Option(names = "--link", paramLabel = "LINK", description = "Flows with a path over this boundary link.")
    private @Nullable String link;

    @Option(
            names = "--search",
            paramLabel = "TEXT",
            description = "Part of the ID, description, source or destination.")
    private @Nullable String search;

    @Option(names = "--priority", paramLabel = "0..7", description = "Flows of this priority.")
    private @Nullable String priority;

    @Option(
            names = "--srlg",
            paramLabel = "SRLG",
            description = "Flows between domains with a path in this shared SRLG.")
    private @Nullable String srlg;

    @Option(
            names = "--lost-paths",
            description =
                    "Flows that lost a path in the last 15 minutes. --link, --srlg and --domain then apply to that path.")
    private boolean selectsLostPaths;

    FlowQuery createQuery() {
        return FlowQuery.ALL
                .withFilter("state", state)
                .withFilter("reason", reason)
                .withFilter("health", health)
                .withFilter("source", source)
                .withFilter("destination", destination)
                .withFilter("domain", domain)
                .withFilter("link", link)
                .withFilter("priority", priority)
                .withFilter("srlg", srlg)
                .withFilter("paths", selectsLostPaths ? "lost" : null)
                .withFilter("search", search);
    }
}
