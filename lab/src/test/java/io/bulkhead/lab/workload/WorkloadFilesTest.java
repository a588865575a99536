package io.bulkhead.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFilesTest {
    private final Network network = new Network(
            List.of(new Domain("north", null, null)),
            List.of(new Switch("s1", "north"), new Switch("s2", "north")),
            List.of(new Link("l1", "s1", "s2", 10, 1_000, List.of("duct"))),
            List.of(new Endpoint("pmu", "s1", 1), new Endpoint("pdc", "s2", 2)));
    private final Workload workload = new Workload(
            network,
            IntStream.rangeClosed(1, 90).mapToObj(WorkloadFilesTest::createFlow).toList());

    @TempDir
    private Path directory;

    @Test
    void readsTheRandomScenarioThatItWrote() throws IOException {
        Scenario scenario = RandomScenario.generate(workload, 600_000, 7);

        WorkloadFiles.write(workload, directory);
        WorkloadFiles.writeScenarios(List.of(scenario), directory);

        assertThat(scenario.events()).hasSizeGreaterThan(50);
        assertThat(WorkloadFiles.read(directory).flows()).isEqualTo(workload.flows());
        assertThat(WorkloadFiles.readScenario(directory, scenario.name(), network))
                .isEqualTo(RandomScenario.generate(workload, 600_000, 7));
    }

    @Test
    void rejectsAFlowWithAnUnknownEndpoint() throws IOException {
        FlowSpec flow = createFlow(1).toBuilder().setSource("rtu").build();
        WorkloadFiles.write(new Workload(network, List.of(flow)), directory);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> WorkloadFiles.read(directory))
                .withMessageContainingAll("flows.csv", "flow-1", "endpoint \"rtu\"");
    }

    @Test
    void listsTheScenariosForAnUnknownName() throws IOException {
        WorkloadFiles.writeScenarios(List.of(new Scenario("steady", 1, List.of(), List.of())), directory);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> WorkloadFiles.readScenario(directory, "stedy", network))
                .withMessageContainingAll("stedy", "steady");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "at_ms": 1, "action": "melt"                                         | action="melt"
            "at_ms": 1, "action": "cut"                                          | exactly one of srlg, links and switch
            "at_ms": 1, "action": "cut", "srlg": "pipe"                          | no SRLG "pipe"
            "at_ms": 1, "action": "repair", "links": ["l1", "l9"]                | no link "l9"
            "at_ms": 11, "action": "cut", "switch": "s1"                         | at_ms=11
            "at_ms": 1, "action": "kill", "controller": "west", "replica": "all" | controller="west"
            "at_ms": 1, "action": "pause", "controller": "north"                 | replica is missing
            "at_ms": 1, "action": "restart", "controller": "north", "disk": "x"  | disk="x"
            "at_ms": 1, "action": "cut", "srlg": "duct", "silnet": true          | unknown field "silnet"
            "at_ms": 1, "action": "kill", "controller": "north", "replica": "all", "from": "parent"       | unknown field "from"
            "at_ms": 1, "action": "isolate", "controller": "parent", "replica": "all", "from": "switches" | from="switches"
            """)
    void namesTheInvalidFieldOfAnEvent(String fields, String expectedMessage) throws IOException {
        Files.writeString(
                Files.createDirectory(directory.resolve("scenarios")).resolve("bad.json"),
                "{\"duration_ms\": 10, \"events\": [{" + fields + "}]}");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> WorkloadFiles.readScenario(directory, "bad", network))
                .withMessageContainingAll("bad.json", "events[0]", expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"change,op,the nearest is \"changes\"", "changes,operation,the nearest is \"op\""})
    void namesAnUnknownFieldOfAScenarioOrAChange(String changesField, String opField, String expectedMessage)
            throws IOException {
        Files.writeString(
                Files.createDirectory(directory.resolve("scenarios")).resolve("bad.json"),
                "{\"duration_ms\": 10, \"%s\": \"changes.jsonl\"}".formatted(changesField));
        Files.writeString(
                directory.resolve("changes.jsonl"),
                "{\"at_ms\": 1, \"%s\": \"delete\", \"id\": \"f\"}".formatted(opField));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> WorkloadFiles.readScenario(directory, "bad", network))
                .withMessageContaining(expectedMessage);
    }

    private static FlowSpec createFlow(int port) {
        return FlowSpec.newBuilder()
                .setId("flow-" + port)
                .setSource("pmu")
                .setDestination("pdc")
                .setPort(port)
                .setBandwidthKbps(8)
                .setMaxLatencyUs(1_000)
                .build();
    }
}
