package io.bulkhead.cli;

import picocli.CommandLine.Command;

/** Lists {@code test} in the help. The launcher script of a source checkout handles it before the JVM starts. */
@Command(name = "test", description = "Run the format check, the linters and all tests. Other arguments go to Maven.")
final class TestCommand implements Runnable {
    @Override
    public void run() {
        throw new IllegalStateException("'test' needs the sources: run ./bulkhead test in a checkout");
    }
}
