package io.bulkhead.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.BulkheadClient;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Copies the audit log's new entries to a file, newest first, and tells the parent once the file is durable. */
record AuditArchiver(BulkheadClient client) {
    /** Returns the number of entries. Replaces no file, and leaves none behind if it cannot read all entries. */
    long archiveEntries(Path file) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        LongSummaryStatistics sequences;
        try (FileOutputStream output = new FileOutputStream(file.toFile())) {
            sequences = writeEntries(output);
            output.getFD().sync();
        } catch (IOException e) {
            Files.delete(file);
            throw e;
        }
        if (sequences.getCount() > 0) {
            client.sendJson("PUT", "/v1/audit/archive", Map.of("sequence", sequences.getMax()));
        }
        return sequences.getCount();
    }

    private LongSummaryStatistics writeEntries(OutputStream output) throws IOException {
        LongSummaryStatistics sequences = new LongSummaryStatistics();
        Map<String, String> parameters = new HashMap<>(Map.of("limit", Integer.toString(BulkheadClient.MAX_PAGE_SIZE)));
        boolean hasMore = true;
        while (hasMore) {
            JsonNode page = client.getJson("/v1/audit", parameters);
            hasMore = page.hasNonNull("next_cursor");
            StringBuilder lines = new StringBuilder();
            for (JsonNode entry : page.path("entries")) {
                long sequence = entry.path("sequence").asLong();
                if (sequence <= page.path("archived_sequence").asLong()) {
                    hasMore = false;
                    break;
                }
                sequences.accept(sequence);
                lines.append(entry).append('\n');
            }
            output.write(lines.toString().getBytes(UTF_8));
            parameters.put("cursor", page.path("next_cursor").asText());
        }
        return sequences;
    }
}
