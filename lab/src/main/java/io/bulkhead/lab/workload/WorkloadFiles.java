package io.bulkhead.lab.workload;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.model.FlowFiles;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.io.InputFiles;
import io.bulkhead.model.io.JsonFields;
import io.bulkhead.model.io.JsonFiles;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and writes workload directories. Invalid content causes an error that names the file, field and value. */
public final class WorkloadFiles {
    private static final String NETWORK_FILE = "network.json";
    private static final String FLOWS_FILE = "flows.csv";
    private static final String SCENARIOS_DIRECTORY = "scenarios";

    private record ScenarioFile(long durationMs, @Nullable String changesFile, List<Event> events) {}

    private WorkloadFiles() {}

    public static Workload read(Path directory) throws IOException {
        Network network = NetworkFile.readWorkload(directory.resolve(NETWORK_FILE));
        Path flowsFile = InputFiles.resolve(directory.resolve(FLOWS_FILE));
        List<FlowSpec> flows = FlowFiles.readFlows(flowsFile);
        try {
            flows.forEach(flow -> checkReferences(flow, network));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(flowsFile + ": " + e.getMessage(), e);
        }
        return new Workload(network, flows);
    }

    public static Scenario readScenario(Path directory, String name, Network network) throws IOException {
        List<String> names = listScenarios(directory);
        if (!names.contains(name)) {
            throw new IllegalArgumentException(
                    "scenario=\"" + name + "\"; the scenarios of " + directory + " are " + String.join(", ", names));
        }
        ScenarioFile file =
                JsonFiles.readObject(getScenarioPath(directory, name), fields -> parseScenario(fields, network));
        String changesFile = file.changesFile();
        List<Change> changes = changesFile == null
                ? List.of()
                : JsonFiles.readLines(directory.resolve(changesFile), fields -> parseChange(fields, network));
        return new Scenario(name, file.durationMs(), changes, file.events());
    }

    /** Writes the network and the flows. */
    public static void write(Workload workload, Path directory) throws IOException {
        Files.createDirectories(directory);
        NetworkFile.writeWorkload(workload.network(), directory.resolve(NETWORK_FILE));
        FlowFiles.writeFlows(directory.resolve(FLOWS_FILE), workload.flows());
    }

    /** Writes one file for each scenario, and one for each distinct list of changes. */
    public static void writeScenarios(List<Scenario> scenarios, Path directory) throws IOException {
        Files.createDirectories(directory.resolve(SCENARIOS_DIRECTORY));
        List<List<Change>> changeLists = new ArrayList<>();
        for (Scenario scenario : scenarios) {
            if (!changeLists.contains(scenario.changes())) {
                Path file = directory.resolve(getChangesFileName(changeLists.size()));
                JsonFiles.writeLines(file, scenario.changes(), WorkloadFiles::formatChange);
                changeLists.add(scenario.changes());
            }
            ObjectNode json = JsonNodeFactory.instance.objectNode();
            json.put("duration_ms", scenario.durationMs());
            json.put("changes", getChangesFileName(changeLists.indexOf(scenario.changes())));
            ArrayNode events = json.putArray("events");
            scenario.events().forEach(event -> events.add(EventJson.format(event)));
            JsonFiles.writeObject(getScenarioPath(directory, scenario.name()), json);
        }
    }

    private static List<String> listScenarios(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve(SCENARIOS_DIRECTORY))) {
            return files.map(file -> file.getFileName().toString().replaceFirst("\\.json(\\.gz)?$", ""))
                    .sorted()
                    .toList();
        }
    }

    private static Path getScenarioPath(Path directory, String name) {
        return directory.resolve(SCENARIOS_DIRECTORY).resolve(name + ".json");
    }

    private static String getChangesFileName(int index) {
        return index == 0 ? "changes.jsonl" : "changes-" + (index + 1) + ".jsonl";
    }

    private static ScenarioFile parseScenario(JsonFields fields, Network network) {
        fields.checkFieldNames("duration_ms", "changes", "events");
        long durationMs = fields.getLong("duration_ms", 0, Integer.MAX_VALUE);
        List<Event> events = fields.getObjects("events", eventFields -> {
            Event event = EventJson.parseStrictly(eventFields);
            if (event.atMs() > durationMs) {
                throw eventFields.reject("at_ms", "at most duration_ms=" + durationMs);
            }
            EventJson.checkReferences(event.action(), network);
            return event;
        });
        return new ScenarioFile(durationMs, fields.findString("changes"), events);
    }

    private static Change parseChange(JsonFields fields, Network network) {
        fields.checkFieldNames("at_ms", "op", "id", "flow");
        long atMs = fields.getLong("at_ms", 0, Long.MAX_VALUE);
        FlowSpec flow = OperationJson.parseFlow(fields);
        if (flow == null) {
            return Change.delete(atMs, fields.getString("id"));
        }
        checkReferences(flow, network);
        return Change.put(atMs, flow);
    }

    private static ObjectNode formatChange(Change change) {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("at_ms", change.atMs());
        return json.setAll(OperationJson.format(change.flowId(), change.flow()));
    }

    private static void checkReferences(FlowSpec flow, Network network) {
        try {
            network.getEndpointIndex(flow.getSource());
            Receivers.listDestinations(flow).forEach(network::getEndpointIndex);
            flow.getExcludeDomainsList().forEach(network::getDomainIndex);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("flow " + flow.getId() + ": " + e.getMessage(), e);
        }
    }
}
