package io.bulkhead.lab.evidence;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.lab.evidence.PathRecord.TablePath;
import io.bulkhead.lab.workload.EventJson;
import io.bulkhead.lab.workload.OperationJson;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.io.JsonFields;
import io.bulkhead.model.io.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads an evidence directory, and writes the three files that come from the lab's client. */
public final class EvidenceFiles {
    private static final String EVENTS_FILE = "events.jsonl";
    private static final String REQUESTS_FILE = "requests.jsonl";
    private static final String STATES_FILE = "states.jsonl";
    private static final String PATHS_FILE = "paths.jsonl";
    private static final String PACKETS_FILE = "packets.jsonl";
    private static final String END_ACTION = "end";

    private EvidenceFiles() {}

    public static Evidence read(Path directory) throws IOException {
        List<EventRecord> events = new ArrayList<>();
        List<JsonFields> endLines = new ArrayList<>();
        JsonFiles.forEachLine(directory.resolve(EVENTS_FILE), fields -> {
            if (fields.getString("action").equals(END_ACTION)) {
                endLines.add(fields);
            } else {
                events.add(new EventRecord(fields.getLong("t_us"), EventJson.parse(fields)));
            }
        });
        if (endLines.size() != 1) {
            throw new IllegalArgumentException(
                    directory.resolve(EVENTS_FILE) + " has " + endLines.size() + " end lines; expected 1");
        }
        LinkLists pathLinks = new LinkLists();
        LinkLists packetLinks = new LinkLists();
        var requests = startReading(directory.resolve(REQUESTS_FILE), EvidenceFiles::parseRequest);
        var states = startReading(directory.resolve(STATES_FILE), EvidenceFiles::parseState);
        var paths = startReading(directory.resolve(PATHS_FILE), fields -> parsePaths(fields, pathLinks));
        var packets = startReading(directory.resolve(PACKETS_FILE), fields -> parsePackets(fields, packetLinks));
        return new Evidence(
                endLines.get(0).getString("scenario"),
                endLines.get(0).getLong("t_us"),
                events,
                finishReading(requests),
                finishReading(states),
                finishReading(paths),
                finishReading(packets));
    }

    public static void writeEvents(List<EventRecord> events, String scenario, long endUs, Path directory)
            throws IOException {
        List<ObjectNode> lines = new ArrayList<>();
        events.forEach(event -> lines.add(EventJson.format(event.event()).put("t_us", event.timeUs())));
        lines.add(createLine(endUs).put("action", END_ACTION).put("scenario", scenario));
        JsonFiles.writeLines(directory.resolve(EVENTS_FILE), lines, Function.identity());
    }

    public static void writeRequests(List<RequestRecord> requests, Path directory) throws IOException {
        JsonFiles.writeLines(
                directory.resolve(REQUESTS_FILE),
                requests,
                request -> OperationJson.format(request.flowId(), request.flow())
                        .put("sent_us", request.sentUs())
                        .put("acked_us", request.ackedUs())
                        .put("revision", request.revision()));
    }

    public static void writeStates(List<StateRecord> states, Path directory) throws IOException {
        JsonFiles.writeLines(
                directory.resolve(STATES_FILE),
                states,
                state -> createLine(state.timeUs())
                        .put("id", state.flowId())
                        .put("revision", state.revision())
                        .put("state", EnumNames.formatName(state.state()))
                        .put("reason", state.reason()));
    }

    /** The four large files take seconds each, so they are read in parallel. */
    private static <T> CompletableFuture<List<T>> startReading(Path file, Function<JsonFields, T> parser) {
        return CompletableFuture.supplyAsync(() -> {
            try {
                return JsonFiles.readLines(file, parser);
            } catch (IOException e) {
                throw new CompletionException(e);
            }
        });
    }

    private static <T> List<T> finishReading(CompletableFuture<List<T>> lines) throws IOException {
        try {
            return lines.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private static ObjectNode createLine(long timeUs) {
        return JsonNodeFactory.instance.objectNode().put("t_us", timeUs);
    }

    private static RequestRecord parseRequest(JsonFields fields) {
        return new RequestRecord(
                fields.getString("id"),
                OperationJson.parseFlow(fields),
                fields.getLong("sent_us"),
                fields.findLong("acked_us"),
                fields.findLong("revision"));
    }

    private static StateRecord parseState(JsonFields fields) {
        return new StateRecord(
                fields.getLong("t_us"),
                fields.getString("id"),
                fields.getLong("revision"),
                fields.getEnum("state", FlowState.class),
                fields.findString("reason"));
    }

    private static PathRecord parsePaths(JsonFields fields, LinkLists links) {
        return new PathRecord(
                fields.getLong("t_us"),
                fields.getString("id"),
                fields.getFlag("reverse"),
                parseTablePath(fields, "active", links),
                parseTablePath(fields, "standby", links));
    }

    private static @Nullable TablePath parseTablePath(JsonFields line, String name, LinkLists links) {
        if (!line.has(name)) {
            return null;
        }
        JsonFields fields = new JsonFields(line.getNode(name));
        return new TablePath(
                fields.getString("path_id"),
                links.parseLinks(fields),
                fields.getFlag("complete"),
                fields.getFlag("duplicate"));
    }

    private static PacketRecord parsePackets(JsonFields fields, LinkLists links) {
        return new PacketRecord(
                fields.getString("id"),
                fields.findString("path_id"),
                fields.getLong("count"),
                fields.getLong("first_sent_us"),
                fields.getLong("last_sent_us"),
                links.parseLinks(fields),
                fields.getEnum("outcome", PacketRecord.Outcome.class));
    }

    /** Shares one string per link: a large run names a few thousand links millions of times. */
    private static final class LinkLists {
        private final Map<String, String> ids = new HashMap<>();

        List<String> parseLinks(JsonFields fields) {
            return fields.getStrings("links").stream()
                    .map(id -> ids.computeIfAbsent(id, Function.identity()))
                    .toList();
        }
    }
}
