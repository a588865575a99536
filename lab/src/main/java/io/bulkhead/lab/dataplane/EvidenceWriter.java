package io.bulkhead.lab.dataplane;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.lab.evidence.PathRecord;
import io.bulkhead.lab.evidence.PathRecord.TablePath;
import io.bulkhead.model.EnumNames;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams the lines of paths.jsonl or packets.jsonl. */
public final class EvidenceWriter implements Closeable {
    public static final String PATHS_FILE = "paths.jsonl";
    public static final String PACKETS_FILE = "packets.jsonl";

    private final JsonGenerator json;

    public EvidenceWriter(Path file) throws IOException {
        json = new JsonFactory().createGenerator(Files.newOutputStream(file)).setRootValueSeparator(null);
    }

    public void writePaths(PathRecord record) {
        try {
            json.writeStartObject();
            json.writeNumberField("t_us", record.timeUs());
            json.writeStringField("id", record.flowId());
            if (record.isReverse()) {
                json.writeBooleanField("reverse", true);
            }
            writeTablePath("active", record.active());
            writeTablePath("standby", record.standby());
            endLine();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void writePackets(PacketRecord record) throws IOException {
        json.writeStartObject();
        json.writeStringField("id", record.flowId());
        json.writeStringField("path_id", record.pathId());
        json.writeNumberField("count", record.count());
        json.writeNumberField("first_sent_us", record.firstSentUs());
        json.writeNumberField("last_sent_us", record.lastSentUs());
        writeLinks(record.links());
        json.writeStringField("outcome", EnumNames.formatName(record.outcome()));
        endLine();
    }

    @Override
    public void close() throws IOException {
        json.close();
    }

    private void writeTablePath(String name, @Nullable TablePath path) throws IOException {
        if (path == null) {
            json.writeNullField(name);
            return;
        }
        json.writeObjectFieldStart(name);
        json.writeStringField("path_id", path.pathId());
        if (path.isDuplicate()) {
            json.writeBooleanField("duplicate", true);
        }
        writeLinks(path.links());
        json.writeBooleanField("complete", path.isComplete());
        json.writeEndObject();
    }

    private void writeLinks(List<String> links) throws IOException {
        json.writeArrayFieldStart("links");
        for (String link : links) {
            json.writeString(link);
        }
        json.writeEndArray();
    }

    private void endLine() throws IOException {
        json.writeEndObject();
        json.writeRaw('\n');
    }
}
