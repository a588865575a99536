package io.bulkhead.cli.api;

import io.bulkhead.model.FlowSpecs;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A link, switch, SRLG or domain on the command line. */
final class ElementOptions {
    @Parameters(index = "0", paramLabel = "link|switch|srlg|domain", description = "The kind of element.")
    private String kind;

    @Parameters(index = "1", paramLabel = "ID", description = "The element's ID.")
    private String id;

    @Option(
            names = "--domain",
            paramLabel = "DOMAIN",
            description = "The domain of a switch, an interior link or a private SRLG.")
    private @Nullable String domain;

    String getPath(String collectionPath) {
        return collectionPath + "/" + FlowSpecs.validateId("kind", kind) + "/" + FlowSpecs.validateId("id", id);
    }

    Map<String, String> getParameters() {
        return domain == null ? Map.of() : Map.of("domain", domain);
    }

    String formatName() {
        return kind + " " + id;
    }
}
