package io.bulkhead.model.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.bulkhead.model.io.InputFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NetworkFileTest {
    private static final String NETWORK = """
            {"domains": [{"id": "north", "kind": "substation"}, {"id": "south"}],
             "switches": [{"id": "n1", "domain": "north", "latitude": 45.5, "longitude": 8.25},
                          {"id": "n2", "domain": "north", "datapath_id": 1},
                          {"id": "s1", "domain": "south", "datapath_id": "0xffff000000000002"}],
             "links": [{"id": "l1", "a": "n1", "b": "n2", "latency_us": 120, "capacity_mbps": 2.5},
                       {"id": "l2", "a": "n2", "b": "s1", "latency_us": 300, "capacity_mbps": 1000, "a_port": 1,
                        "srlgs": ["conduit"]}],
             "endpoints": [{"id": "pmu", "switch": "n2", "ip": "10.1.0.17"},
                           {"id": "pdc", "switch": "s1", "ip": "200.2.0.1", "mac": "0A:00:00:00:00:01", "port": 7}]}
            """;

    @TempDir
    private Path directory;

    @Test
    void assignsOnlyTheNumbersThatAreNotConfigured() throws IOException {
        Network network = readNetwork(NETWORK);

        assertThat(network.switches()).extracting(Switch::datapathId).containsExactly(2L, 1L, 0xffff000000000002L);
        assertThat(network.getLink("l1").portB()).isEqualTo(2);
        assertThat(network.getLink("l2").portA()).isEqualTo(1);
        assertThat(network.endpoints()).extracting(Endpoint::port).containsExactly(3, 7);
        assertThat(network.endpoints())
                .extracting(endpoint -> Addresses.formatMac(endpoint.mac()))
                .containsExactly("02:00:0a:01:00:11", "0a:00:00:00:00:01");
    }

    @Test
    void readsWhatItWroteWithCompression() throws IOException {
        Network expected = readNetwork(NETWORK);

        NetworkFile.write(expected, directory.resolve("copy.json.gz"));
        Network actual = NetworkFile.read(directory.resolve("copy.json"));

        assertThat(actual.domains()).isEqualTo(expected.domains());
        assertThat(actual.switches()).isEqualTo(expected.switches());
        assertThat(actual.links()).isEqualTo(expected.links());
        assertThat(actual.endpoints()).isEqualTo(expected.endpoints());
        assertThat(actual.getLink("l1").capacityKbps()).isEqualTo(2_500);
        assertThat(actual.getLink("l1").reservableKbps()).isEqualTo(1_500);
    }

    @Test
    void workloadMayReserveAllOfItsCapacityUnlessItSaysOtherwise() throws IOException {
        Path file = Files.writeString(
                directory.resolve("network.json"), NETWORK.replace("1000,", "1000, \"reservable_mbps\": 500,"));

        Network network = NetworkFile.readWorkload(file);

        assertThat(network.links()).extracting(Link::reservableKbps).containsExactly(2_500L, 500_000L);
        assertThat(network.links()).extracting(Link::capacityKbps).containsExactly(4_167L, 1_000_000L);
        NetworkFile.writeWorkload(network, file);
        assertThat(NetworkFile.readWorkload(file).links()).isEqualTo(network.links());
        NetworkFile.write(network, file);
        assertThat(NetworkFile.read(file).links()).isEqualTo(network.links());
    }

    @Test
    void acceptsByteOrderMarkAndWindowsLineEnds() throws IOException {
        assertThat(readNetwork("\uFEFF" + NETWORK.replace("\n", "\r\n")).links())
                .isEqualTo(readNetwork(NETWORK).links());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "latency_us": 120    | "latency_us": -1              | links[0]: latency_us=-1
            "latency_us": 120    | "latency_us": "120"           | links[0]: latency_us="120"
            "latency_us": 120    | "latency_us": null            | links[0]: latency_us is missing
            "capacity_mbps": 2.5 | "capacity_mbps": 0            | links[0]: capacity_mbps=0
            "a_port": 1          | "reservable_mbps": 1001       | links[1]: reservable_mbps=1001; expected at most
            "capacity_mbps": 2.5 | "capacity_mbps": NaN          | links[0]: capacity_mbps="NaN"; expected a number
            "latency_us": 120    | "latency_us": Infinity        | links[0]: latency_us="Infinity"; expected an integer
            "0A:00:00:00:00:01"  | "00:00:00:00:00:00"           | endpoints[1]: mac="00:00:00:00:00:00"
            "b": "s1"            | "b": "s9"                     | link l2: b="s9"
            "b": "s1"            | "b": "n2"                     | link l2: b="n2"
            "id": "l2"           | "id": "l1"                    | link id="l1" is not unique
            "id": "l2"           | "id": "l 2"                   | link id="l 2"
            "id": "south"        | "id": "parent"                | domain id="parent" is reserved
            "id": "south"        | "id": "south", "region": "r"  | domain south: region=r
            "200.2.0.1"          | "300.2.0.1"                   | endpoints[1]: ip="300.2.0.1"
            "200.2.0.1"          | "10.1.0.17"                   | endpoint pdc: ip="10.1.0.17" belongs to endpoint pmu
            "ip": "10.1.0.17"    | "ip": "10.1.0.17", "port": 1  | endpoint pmu: port=1 is already in use
            "0xffff000000000002" | "01"                          | switch s1: datapath_id=1 is already in use
            "links": [           | "links": [,                   | line 5: invalid JSON
            """)
    void namesTheInvalidFieldAndValue(String valid, String invalid, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readNetwork(NETWORK.replace(valid, invalid)))
                .withMessageContaining("network.json")
                .withMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "srlgs,srlg",
        "srlgs,SRLGs",
        "datapath_id,dpid",
        "mac,MAC",
        "links,Links",
        "latency_us,latency",
        "kind,knid",
        "a_port,port_a",
        "capacity_mbps,capacity_kbps",
        "endpoints,endpoint"
    })
    void namesAnUnknownFieldAndTheNearestValidOne(String valid, String misspelt) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readNetwork(NETWORK.replace('"' + valid + '"', '"' + misspelt + '"')))
                .withMessageContaining("unknown field \"%s\"; the nearest is \"%s\"", misspelt, valid);
    }

    @Test
    void acceptsComments() throws IOException {
        String commented = "// The grid\n" + NETWORK.replace("\"links\": [", "/* leased */ \"links\": [ # two\n");

        assertThat(readNetwork(commented).links())
                .isEqualTo(readNetwork(NETWORK).links());
    }

    @Test
    void refusesAFileAboveTheSizeLimit() throws IOException {
        Path file = directory.resolve("network.json.gz");
        try (OutputStream output = InputFiles.create(file)) {
            writePaddedNetwork(output, 256);
        }

        assertThatIllegalArgumentException()
                .isThrownBy(() -> NetworkFile.read(file))
                .withMessageContaining("exceeds 256 MiB");
    }

    @Test
    void readsAFileOfTheSizeOf400Domains() throws IOException {
        Path file = directory.resolve("network.json.gz");
        try (OutputStream output = InputFiles.create(file)) {
            writePaddedNetwork(output, 80);
        }

        assertThat(NetworkFile.read(file).links())
                .isEqualTo(readNetwork(NETWORK).links());
    }

    private static void writePaddedNetwork(OutputStream output, int paddingMib) throws IOException {
        output.write(NETWORK.getBytes(StandardCharsets.UTF_8));
        byte[] padding = " ".repeat(1 << 20).getBytes(StandardCharsets.UTF_8);
        for (int count = 0; count < paddingMib; count++) {
            output.write(padding);
        }
    }

    private Network readNetwork(String json) throws IOException {
        return NetworkFile.read(Files.writeString(directory.resolve("network.json"), json));
    }
}
