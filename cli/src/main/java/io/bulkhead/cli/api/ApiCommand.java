package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.ApiJson;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that calls the API. Results go to standard output, and progress and warnings to standard error. */
public abstract class ApiCommand implements Callable<Integer> {
    @Spec
    private CommandSpec commandSpec;

    @Option(
            names = "--client",
            paramLabel = "FILE",
            defaultValue = "${env:BULKHEAD_CLIENT:-client.json}",
            description = "The file with url, token and ca_file (default: $BULKHEAD_CLIENT, or ./client.json)."
                    + " $BULKHEAD_TOKEN overrides its token.")
    private Path clientFile;

    @Option(names = "--json", description = "Print JSON instead of text.")
    private boolean json;

    @Option(
            names = "--retry-timeout",
            paramLabel = "DURATION",
            defaultValue = "10s",
            converter = DurationConverter.class,
            description = "How long to retry while no gateway can serve a request (default: ${DEFAULT-VALUE}).")
    private Duration retryTimeout;

    /** Returns the exit code. */
    protected abstract int execute(BulkheadClient client) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        if (!Files.exists(clientFile)) {
            throw new IOException(clientFile + ": no such file; pass --client FILE or set BULKHEAD_CLIENT to the"
                    + " client.json that 'bulkhead init' or 'bulkhead lab up' wrote");
        }
        ClientConfig config = ClientConfig.readFile(clientFile);
        String token = Objects.requireNonNullElse(System.getenv("BULKHEAD_TOKEN"), config.token());
        try (BulkheadClient client =
                new BulkheadClient(new ClientConfig(config.urls(), token, config.caFile()), retryTimeout)) {
            return execute(client);
        } finally {
            getOutput().flush();
        }
    }

    /** Prints {@code value} if {@code --json} was given, and otherwise runs {@code textPrinter}. */
    protected final void printResult(Object value, Runnable textPrinter) throws IOException {
        if (json) {
            getOutput().println(ApiJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value));
        } else {
            textPrinter.run();
        }
    }

    /** Prints the array {@code response[field]} as a table. */
    protected final void printTable(JsonNode response, String field, Table<JsonNode> table) throws IOException {
        printResult(response, () -> table.print(getOutput(), response.path(field)));
    }

    protected final void printLine(String text) {
        getOutput().println(Table.removeControlCharacters(text));
    }

    protected final void printMessage(String text) {
        commandSpec.commandLine().getErr().println(Table.removeControlCharacters(text));
    }

    protected final boolean isJsonOutput() {
        return json;
    }

    protected final PrintWriter getOutput() {
        return commandSpec.commandLine().getOut();
    }
}
