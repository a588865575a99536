package io.bulkhead.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class ErrorReporterTest {
    private final StringWriter errors = new StringWriter();

    @Test
    void usageErrorSuggestsSubcommand() {
        assertThat(execute(Main.createCommandLine(), "statu")).isEqualTo(2);
        assertThat(errors.toString()).contains("'statu'", "bulkhead status", "bulkhead --help");
    }

    @Test
    void userErrorIsOneLine() {
        assertThat(executeFailingCommand(new IOException("port=0; expected 1 to 65535")))
                .isEqualTo(1);
        assertThat(errors.toString().lines()).containsExactly("bulkhead: port=0; expected 1 to 65535");
    }

    @Test
    void missingFileIsNamedWithItsCause() {
        executeFailingCommand(new UncheckedIOException(new NoSuchFileException("flows.csv")));
        assertThat(errors.toString().lines()).containsExactly("bulkhead: flows.csv: no such file or directory");
    }

    @Test
    void bugHasStackTrace() {
        executeFailingCommand(new NullPointerException("route"));
        assertThat(errors.toString()).contains("at io.bulkhead.cli.ErrorReporterTest");
    }

    private int executeFailingCommand(Exception exception) {
        Callable<Integer> command = () -> {
            throw exception;
        };
        return execute(
                Main.createCommandLine().addSubcommand("fail", CommandSpec.wrapWithoutInspection(command)), "fail");
    }

    private int execute(CommandLine commandLine, String argument) {
        ErrorReporter reporter = new ErrorReporter();
        return commandLine
                .setExecutionExceptionHandler(reporter)
                .setErr(new PrintWriter(errors, true))
                .execute(argument);
    }
}
