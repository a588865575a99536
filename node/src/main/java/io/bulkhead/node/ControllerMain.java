package io.bulkhead.node;

import java.io.IOException;
import java.nio.file.Path;

/** Runs the replica whose directory is the only argument. */
public final class ControllerMain {
    private ControllerMain() {}

    public static void main(String[] arguments) throws IOException {
        ControllerProcess.run(Path.of(arguments[0]), DomainFactory.STANDARD);
    }
}
