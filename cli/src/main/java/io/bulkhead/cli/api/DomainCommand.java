package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.model.InvalidFieldException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "domain",
        description = "Inspect and quarantine domains.",
        subcommands = {
            DomainCommand.ListDomains.class,
            DomainCommand.GetDomain.class,
            DomainCommand.ListLinks.class,
            DomainCommand.ListEndpoints.class,
            DomainCommand.Quarantine.class,
            DomainCommand.Release.class,
        })
public final class DomainCommand {
    @Command(name = "list", description = "List the domains, with their trust state and latest evidence.")
    static final class ListDomains extends ApiCommand {
        @Override
        protected int execute(BulkheadClient client) throws IOException {
            printTable(
                    client.getJson("/v1/domains", Map.of()),
                    "domains",
                    new Table<JsonNode>()
                            .addColumn("ID", Table.selectText("id"))
                            .addColumn(
                                    "KIND",
                                    domain -> domain.hasNonNull("region")
                                            ? "in " + domain.path("region").asText()
                                            : domain.path("kind").asText())
                            .addColumn("STATE", Table.selectText("state"))
                            .addColumn("LATEST EVIDENCE", ListDomains::findLatestEvidence));
            return 0;
        }

        private static String findLatestEvidence(JsonNode domain) {
            return domain.path("evidence")
                    .valueStream()
                    .max(Comparator.comparingLong(
                            item -> item.path("observed_at_ms").asLong()))
                    .map(item -> item.path("kind").asText() + ": "
                            + item.path("detail").asText())
                    .orElse("");
        }
    }

    @Command(name = "get", description = "Show a domain's trust state and all its evidence.")
    static final class GetDomain extends ApiCommand {
        @Parameters(paramLabel = "DOMAIN", description = "The domain's ID.")
        private String id;

        @Override
        protected int execute(BulkheadClient client) throws IOException {
            JsonNode domain = fetchDomain(client, id);
            printResult(domain, () -> {
                printLine(id + " is " + domain.path("state").asText() + ", at revision " + domain.path("revision"));
                printEvidence(domain, getOutput());
            });
            return 0;
        }
    }

    @Command(name = "links", description = "List the boundary links, with their state and reserved bandwidth.")
    static final class ListLinks extends ApiCommand {
        @Override
        protected int execute(BulkheadClient client) throws IOException {
            printTable(
                    client.getJson("/v1/topology", Map.of()),
                    "boundary_links",
                    new Table<JsonNode>()
                            .addColumn("ID", Table.selectText("id"))
                            .addColumn("A", link -> link.at("/a/domain").asText())
                            .addColumn("B", link -> link.at("/b/domain").asText())
                            .addColumn("STATE", Table.selectText("state"))
                            .addColumn("LATENCY_US", Table.selectText("latency_us"))
                            .addColumn("CAPACITY_KBPS", Table.selectText("capacity_kbps"))
                            .addColumn("RESERVABLE_KBPS", Table.selectText("reservable_kbps"))
                            .addColumn(
                                    "A_TO_B_KBPS",
                                    link -> link.at("/a/reserved_kbps").asText())
                            .addColumn(
                                    "B_TO_A_KBPS",
                                    link -> link.at("/b/reserved_kbps").asText()));
            return 0;
        }
    }

    @Command(name = "endpoints", description = "List the endpoints that flows can name, with their domains.")
    static final class ListEndpoints extends ApiCommand {
        @Override
        protected int execute(BulkheadClient client) throws IOException {
            printTable(
                    client.getJson("/v1/endpoints", Map.of()),
                    "endpoints",
                    new Table<JsonNode>()
                            .addColumn("ID", Table.selectText("id"))
                            .addColumn("DOMAIN", Table.selectText("domain")));
            return 0;
        }
    }

    @Command(name = "quarantine", description = "Give a domain no new transit. Its present flows stay.")
    static final class Quarantine extends ApiCommand {
        @Parameters(paramLabel = "DOMAIN", description = "The domain's ID.")
        private String id;

        @Option(names = "--reason", paramLabel = "TEXT", description = "Recorded in the audit log.")
        private String reason = "";

        @Override
        protected int execute(BulkheadClient client) throws IOException {
            client.quarantineDomain(id, reason);
            printResult(Map.of("domain", id, "quarantined", true), () -> printLine("Quarantined " + id));
            return 0;
        }
    }

    @Command(name = "release", description = "Lift a domain's quarantine, and clear and print its evidence.")
    static final class Release extends ApiCommand {
        @Option(
                names = "--if-revision",
                paramLabel = "REVISION",
                description = "Only if 'domain get' would still show this revision.")
        private @Nullable Long revision;

        @Parameters(paramLabel = "DOMAIN", description = "The domain's ID.")
        private String id;

        @Override
        protected int execute(BulkheadClient client) throws IOException {
            JsonNode domain = fetchDomain(client, id);
            client.releaseDomain(
                    id, revision != null ? revision : domain.path("revision").asLong());
            printResult(Map.of("domain", id, "quarantined", false), () -> {
                printLine("Released " + id);
                printEvidence(domain, getOutput());
            });
            return 0;
        }
    }

    private static JsonNode fetchDomain(BulkheadClient client, String id) throws IOException {
        return client.getJson("/v1/domains", Map.of())
                .path("domains")
                .valueStream()
                .filter(candidate -> candidate.path("id").asText().equals(id))
                .findAny()
                .orElseThrow(() -> new InvalidFieldException("domain", id, "no such domain"));
    }

    private static void printEvidence(JsonNode domain, PrintWriter output) {
        if (!domain.path("evidence").isEmpty()) {
            new Table<JsonNode>()
                    .addColumn("TIME", Table.selectTime("observed_at_ms"))
                    .addColumn("EVIDENCE", Table.selectText("kind"))
                    .addColumn("DETAIL", Table.selectText("detail"))
                    .print(output, domain.path("evidence"));
        }
    }
}
