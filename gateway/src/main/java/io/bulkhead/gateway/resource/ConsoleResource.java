package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.http.ProblemException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.MimeMapping;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import org.webjars.WebJarVersionLocator;

/** Serves the web console from the class path. Its files hold no data; it calls the API with the user's token. */
public final class ConsoleResource {
    private static final String CONSOLE_DIRECTORY = "io/bulkhead/gateway/console/";

    private record Library(String webJar, String path) {}

    private static final Map<String, Library> LIBRARIES =
            Map.of("cytoscape.js", new Library("cytoscape", "dist/cytoscape.esm.min.mjs"));

    private final WebJarVersionLocator locator = new WebJarVersionLocator();

    public void addRoutes(Router router) {
        router.getWithRegex("/(?:console/?)?").handler(context -> sendFile(context, "index.html"));
        router.getWithRegex("/console/(?<name>[a-z-]+\\.(?:js|css|svg))")
                .handler(context -> sendFile(context, Objects.requireNonNull(context.pathParam("name"))));
    }

    private void sendFile(RoutingContext context, String name) {
        context.vertx()
                .executeBlocking(() -> readFile(name), false)
                .onSuccess(content -> context.response()
                        .putHeader("Content-Type", MimeMapping.mimeTypeForFilename(name) + "; charset=utf-8")
                        .end(content))
                .onFailure(context::fail);
    }

    private Buffer readFile(String name) throws IOException {
        Library library = LIBRARIES.get(name);
        String path = library == null ? CONSOLE_DIRECTORY + name : locator.fullPath(library.webJar(), library.path());
        try (InputStream input = ConsoleResource.class.getResourceAsStream("/" + path)) {
            if (input == null) {
                throw ProblemException.forField(404, "path", name, "no such file");
            }
            return Buffer.buffer(input.readAllBytes());
        }
    }
}
