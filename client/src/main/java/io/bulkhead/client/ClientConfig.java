package io.bulkhead.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.model.io.JsonFields;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * How to reach the API.
 *
 * @param urls the gateways, such as {@code https://127.0.0.1:8443}, in the order in which to try them
 * @param caFile the PEM certificate of the deployment's certificate authority
 */
public record ClientConfig(List<String> urls, String token, Path caFile) {
    public ClientConfig {
        urls = List.copyOf(urls);
        if (urls.isEmpty() || !urls.stream().allMatch(url -> url.startsWith("https://"))) {
            throw new IllegalArgumentException("url " + urls + ": must be one or more https:// URLs");
        }
    }

    /** Reads {@code url}, {@code ca_file} (relative to the file), and the optional {@code urls} and {@code token}. */
    public static ClientConfig readFile(Path file) throws IOException {
        JsonNode root;
        try {
            root = ApiJson.MAPPER.readTree(Files.readAllBytes(file));
        } catch (JsonProcessingException e) {
            throw new IOException(
                    file + ": invalid JSON on line " + e.getLocation().getLineNr(), e);
        }
        try {
            JsonFields fields = new JsonFields(root);
            fields.checkFieldNames("url", "urls", "token", "ca_file");
            Set<String> urls = new LinkedHashSet<>(List.of(fields.getString("url")));
            urls.addAll(fields.getStrings("urls"));
            return new ClientConfig(
                    List.copyOf(urls),
                    root.has("token") ? fields.getString("token") : "",
                    file.toAbsolutePath().resolveSibling(fields.getString("ca_file")));
        } catch (IllegalArgumentException e) {
            throw new IOException(file + ": " + e.getMessage(), e);
        }
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return "ClientConfig" + urls;
    }
}
