package io.bulkhead.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.bulkhead.model.FlowFiles.Format;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** LANs in network.json, and the matches of flows in JSON and CSV. The JSON below has ' for ". */
class MatchFormatsTest {
    private static final ObjectMapper MAPPER = new ObjectMapper().registerModule(FlowSpecJson.createModule());
    private static final String BASIC_HEADER = "id,source,destination,protocol,port,bandwidth_kbps,max_latency_us\n";
    private static final String GOOSE = "'ethernet': {'destination_mac': '01:0c:cd:01:00:01', 'ether_type': '0x88b8'";
    private static final String LAN =
            "'prefixes': ['10.1.1.0/24'], 'gateway_ip': '10.1.1.1', 'next_hop_mac': '02:00:00:00:00:fe'";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'protocol': 'icmp'",
                "'protocol': 'any', 'source_prefix': '10.1.1.0/25', 'destination_prefix': '10.9.1.11'",
                "'protocol': 0",
                "'protocol': 6, 'bidirectional': true",
                "'protocol': 'udp', 'port': 4713, 'allow_fragments': true, 'group_ip': '239.1.1.1'",
                GOOSE + "}",
                GOOSE + ", 'vlan_id': 0, 'pcp': 0}",
                GOOSE + ", 'vlan_id': 4094, 'pcp': 7}"
            })
    void matchSurvivesJsonAndBothFileFormats(String fields) throws IOException {
        FlowSpec spec = parseSpec("f", fields);

        assertThat(MAPPER.valueToTree(spec).properties())
                .containsExactlyInAnyOrderElementsOf(MAPPER.readTree(
                                createJson("f", fields + ", 'priority': 0, 'diversity': [], 'exclude_domains': []"))
                        .properties());
        List<FlowSpec> specs = List.of(
                spec,
                parseSpec("g", "'protocol': 'tcp', 'port': 1").toBuilder()
                        .setSource("c")
                        .build());
        for (Format format : Format.values()) {
            StringWriter text = new StringWriter();
            FlowFiles.writeFlows(text, format, specs);
            assertThat(parseSheet(text.toString(), format).getRows())
                    .map(FlowSheet.Row::spec)
                    .isEqualTo(specs);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '"', textBlock = """
            'protocol': 1                    ! 'protocol': 'ICMP'
            'protocol': '17', 'port': 5      ! 'protocol': 'udp', 'port': 5
            'protocol': 'any', 'source_prefix': '10.1.1.7/32' ! 'protocol': 'any', 'source_prefix': '10.1.1.7'
            'ethernet': {'destination_mac': '01-0C-CD-01-00-01', 'ether_type': '0x88b8'} ! 'ethernet': {'destination_mac': '01:0c:cd:01:00:01', 'ether_type': '0x88B8'}
            """)
    void spellingsOfOneMatchAreEqual(String first, String second) throws IOException {
        assertThat(parseSpec("f", first)).isEqualTo(parseSpec("f", second));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '"', textBlock = """
            'port': 1                                            ! protocol: is required
            'protocol': 'tcp'                                    ! port: is required
            'protocol': 256                                      ! protocol '256': must be one of udp, tcp, icmp, any, or a number
            'protocol': 'numbered'                               ! protocol 'numbered': must be one of
            'protocol': 'icmp', 'port': 1                        ! port: must be absent with protocol icmp
            'protocol': 'any', 'protocol_number': 1              ! protocol_number '1': is not one of the fields
            'protocol': 'any', 'source_prefix': '10.1.1.7/24'    ! source_prefix '10.1.1.7/24': must be either the prefix 10.1.1.0/24 or the address 10.1.1.7
            'protocol': 'any', 'destination_prefix': '10.1/16'   ! destination_prefix '10.1/16': must be an IPv4 address or prefix
            'protocol': 'any', 'group_ip': '10.1.1.1'            ! group_ip '10.1.1.1': must be a multicast address
            'protocol': 'tcp', 'port': 1, 'group_ip': '239.1.1.1' ! protocol 'tcp': cannot be TCP with group_ip
            'protocol': 'any', 'group_ip': '239.1.1.1', 'bidirectional': true ! bidirectional 'true': must be false
            'ethernet': {'destination_mac': '01:0c:cd:01:00:01', 'ether_type': 8892} ! ethernet.ether_type '8892': must be a JSON string
            'ethernet': 'goose'                                  ! ethernet 'goose': must be a JSON object
            'ethernet': {}                                       ! ethernet.destination_mac: is required; ethernet.ether_type: is required
            GOOSE}, 'protocol': 'udp'                            ! protocol: must be absent with ethernet
            GOOSE}, 'source_prefix': '10.1.1.1'                  ! source_prefix: must be absent with ethernet
            GOOSE, 'vlan': 10}                                   ! ethernet.vlan '10': is not one of the fields
            GOOSE, 'vlan_id': 10}                                ! ethernet.pcp: is required with vlan_id
            GOOSE, 'pcp': 4}                                     ! ethernet.vlan_id: is required with pcp
            GOOSE, 'vlan_id': 4095, 'pcp': 8}                    ! ethernet.vlan_id '4095': must be between 0 and 4094; ethernet.pcp '8'
            'ethernet': {'destination_mac': '01:0c', 'ether_type': '8892'} ! ethernet.destination_mac '01:0c': must be a MAC address such as 01:0c:cd:01:00:01; ethernet.ether_type '8892': must be hexadecimal
            'ethernet': {'destination_mac': '01:0c:cd:01:00:01', 'ether_type': '0x8847'} ! ethernet.ether_type '0x8847': must be between
            """)
    void errorNamesTheField(String fields, String message) {
        assertThatThrownBy(() -> parseSpec("f", fields.replace("GOOSE", GOOSE))).hasMessageStartingWith(message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'protocol': 'icpm'", "'priority': 1"})
    void invalidOrMissingProtocolCausesNoErrorOfThePort(String fields) {
        assertThatThrownBy(() -> parseSpec("f", fields))
                .hasMessageStartingWith("protocol")
                .hasMessageNotContaining("port");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '"', textBlock = """
            'protocol': 'any' ! 'protocol': 'tcp', 'port': 22 ! port '22': flow f (any) has some of the same packets
            'protocol': 'tcp', 'port': 22 ! 'protocol': 6 ! protocol '6': flow f (tcp/22) has some of the same packets
            'protocol': 'udp', 'port': 1, 'allow_fragments': true ! 'protocol': 'udp', 'port': 2, 'allow_fragments': true ! allow_fragments 'true': flow f has the fragments
            'protocol': 'udp', 'port': 1, 'allow_fragments': true ! 'protocol': 'udp', 'port': 2 !
            'protocol': 'any', 'source_prefix': '10.1.1.0/25' ! 'protocol': 'any', 'source_prefix': '10.1.1.128/25' !
            'protocol': 'any' ! 'protocol': 'any', 'group_ip': '239.1.1.1' !
            'protocol': 'any' ! GOOSE} !
            GOOSE} ! GOOSE} ! ethernet '01:0c:cd:01:00:01': flow f takes the same stream
            GOOSE} ! GOOSE, 'vlan_id': 0, 'pcp': 0} !
            """)
    void overlapIsAnError(String first, String second, String message) throws IOException {
        FlowOverlay overlay = new FlowOverlay(new FlowOverlay.Base() {});
        overlay.putFlow(parseSpec("f", first.replace("GOOSE", GOOSE)));

        InvalidFieldException conflict = overlay.findMatchConflict(parseSpec("g", second.replace("GOOSE", GOOSE)));

        if (message == null) {
            assertThat(conflict).isNull();
        } else {
            assertThat(conflict).hasMessageStartingWith(message);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"f,a,b,udp,2222,1,1", "f,a,b,tcp,22,1,1", "f,c,d,udp,22,1,1"})
    void rowKeepsTheStoredAddressesWithAnotherServiceOrEndpoint(String row) throws IOException {
        FlowSpec stored = parseSpec(
                "f",
                "'protocol': 'udp', 'port': 22, 'source_prefix': '10.1.1.7', 'destination_prefix': '10.2.1.7', 'allow_fragments': true");

        FlowSpec spec = parseRow(BASIC_HEADER + row, Format.CSV, stored);

        assertThat(spec.getSourcePrefix()).isEqualTo(stored.getSourcePrefix());
        assertThat(spec.getDestinationPrefix()).isEqualTo(stored.getDestinationPrefix());
        assertThat(spec.getAllowFragments()).isTrue();
    }

    @Test
    void rowIsInvalidIfItKeepsAFieldThatNoLongerFits() throws IOException {
        FlowSpec stored = parseSpec("f", "'protocol': 'tcp', 'port': 22, 'source_prefix': '10.1.1.7'");

        assertThat(parseSheet(createJson("f", GOOSE + "}"), Format.JSONL, stored)
                        .getErrors())
                .singleElement()
                .asString()
                .contains("source_prefix: must be absent with ethernet", "the row omits source_prefix");
        assertThat(parseRow(createJson("f", GOOSE + "}, 'source_prefix': null"), Format.JSONL, stored))
                .isEqualTo(parseSpec("f", GOOSE + "}"));
    }

    @Test
    void rowKeepsTheTagOfAStreamButNoHeaderBesideAProtocol() throws IOException {
        FlowSpec stored = parseSpec("f", GOOSE + ", 'vlan_id': 0, 'pcp': 4}");

        assertThat(parseRow(createJson("f", GOOSE + "}"), Format.JSONL, stored)).isEqualTo(stored);
        assertThat(parseRow(createJson("f", GOOSE + ", 'vlan_id': null, 'pcp': null}"), Format.JSONL, stored))
                .isEqualTo(parseSpec("f", GOOSE + "}"));
        assertThat(parseRow(BASIC_HEADER + "f,a,b,udp,1,1,1", Format.CSV, stored))
                .isEqualTo(parseSpec("f", "'protocol': 'udp', 'port': 1"));
    }

    @Test
    void rowWithDestinationsKeepsTheGroupAndReplacesTheDestination() throws IOException {
        FlowSpec stored = parseSpec("f", "'protocol': 'udp', 'port': 1, 'group_ip': '239.1.1.1'");

        assertThat(parseRow(
                        BASIC_HEADER.replace("destination", "destinations") + "f,a,b|c,udp,2,1,1", Format.CSV, stored))
                .isEqualTo(stored.toBuilder()
                        .setPort(2)
                        .clearDestination()
                        .addAllDestinations(List.of("b", "c"))
                        .build());
    }

    @Test
    void rowsDoNotOverlapIfTheirKeptPrefixesDiffer() throws IOException {
        FlowSpec first = parseSpec("f", "'protocol': 'udp', 'port': 1, 'source_prefix': '10.1.1.7'");
        FlowSpec second = parseSpec("g", "'protocol': 'udp', 'port': 1, 'source_prefix': '10.1.1.8'");

        assertThat(parseSheet(BASIC_HEADER + "f,a,b,udp,1,1,1\ng,a,b,udp,1,1,1\n", Format.CSV, first, second)
                        .getRows())
                .map(FlowSheet.Row::spec)
                .containsExactly(first, second);
    }

    @ParameterizedTest
    @CsvSource({"010, false", "00A, false", "1F0, false", "005, true", "0, true", "16, true"})
    void vlanIdIsRejectedIfItLooksHexadecimal(String cell, boolean isValid) throws IOException {
        FlowSheet sheet = parseSheet(
                "id,source,destination,bandwidth_kbps,max_latency_us,ethernet.destination_mac,ethernet.ether_type,ethernet.pcp,ethernet.vlan_id\n"
                        + "f,a,b,1,1,01-0C-CD-01-00-01,0x88B8,4," + cell,
                Format.CSV);

        assertThat(sheet.getRows()).hasSize(isValid ? 1 : 0);
        assertThat(sheet.getErrors()).allMatch(error -> error.message().contains("must be decimal"));
    }

    @Test
    void parserEndsAtTheLimitOfAList() {
        String destinations =
                IntStream.range(0, 1_000).mapToObj(index -> "'r" + index + "'").collect(joining(","));

        assertThatThrownBy(() -> parseSpec("f", GOOSE + "}, 'destinations': [" + destinations + "]"))
                .hasMessageStartingWith("destinations 'r256': must have at most 16 entries");
    }

    @Test
    void lansSurviveTheNetworkFile() throws IOException {
        Network network = readNetwork(
                "'port': 3, 'vlan_id': 10, 'hosts': [{'ip': '10.1.1.10', 'mac': '02:00:0a:01:01:0a'}], " + LAN,
                "'port': 3, 'ip': '10.1.2.2', 'gateway_ip': '10.1.2.1'");
        Path file = directory.resolve("written.json");

        NetworkFile.write(network, file);

        assertThat(NetworkFile.read(file).endpoints()).isEqualTo(network.endpoints());
        assertThat(network.endpoints().get(0).lan().hosts()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '"', textBlock = """
            LAN, 'ip': '10.1.1.2'                     ! ip="10.1.1.2"; expected no such field with prefixes
            LAN, 'vlan_id': 4095                      ! vlan_id=4095; expected an integer from 1 to 4094
            LAN, 'hosts': [{'ip': '10.2.1.1', 'mac': '02:00:00:00:00:01'}] ! hosts[0]: ip="10.2.1.1"; expected an address within the prefixes
            LAN, 'hosts': [{'ip': '10.1.1.1', 'mac': '02:00:00:00:00:01'}] ! gateway_ip="10.1.1.1"; expected a unicast address that no host has
            LAN, 'hosts': [{'ip': '10.1.1.2', 'mac': '01:00:00:00:00:01'}] ! hosts[0]: mac="01:00:00:00:00:01"; expected the unicast address
            LAN, 'hosts': [{'ip': '10.1.1.2'}]        ! hosts[0]: mac is missing
            'prefixes': ['10.1.1.0/24'], 'gateway_ip': '10.1.1.1' ! hosts=nothing; expected the ip and mac of each device, or a next_hop_mac
            'prefixes': ['10.1.1.0/24'], 'next_hop_mac': '02:00:00:00:00:01' ! gateway_ip is missing
            'prefixes': ['0.0.0.0/0']                 ! prefixes has "0.0.0.0/0"; expected unicast addresses
            'prefixes': []                            ! prefixes=[]; expected 1 to 8 prefixes
            'prefixes': ['10.0.0.0/8'], 'gateway_ip': '10.1.1.1', 'next_hop_mac': '02:00:00:00:00:01' ! prefixes has "10.0.0.0/8", which overlaps the addresses of endpoint e0
            'ip': '10.1.1.2', 'hosts': []             ! hosts=[]; expected prefixes with this field
            """)
    void errorOfALanNamesTheField(String fields, String message) {
        assertThatThrownBy(() -> readNetwork("'ip': '10.9.9.9'", fields.replace("LAN", LAN)))
                .hasMessageContaining(message);
    }

    private Network readNetwork(String first, String second) throws IOException {
        String json = "{'domains': [{'id': 'd'}], 'switches': [{'id': 's', 'domain': 'd'}], 'links': [], 'endpoints': ["
                + "{'id': 'e0', 'switch': 's', %s}, {'id': 'e1', 'switch': 's', %s}]}".formatted(first, second);
        return NetworkFile.read(Files.writeString(directory.resolve("network.json"), json.replace('\'', '"')));
    }

    private static String createJson(String id, String fields) {
        return "{'id': '%s', 'source': 'a', 'destination': 'b', 'bandwidth_kbps': 1, 'max_latency_us': 1, %s}"
                .formatted(id, fields)
                .replace('\'', '"');
    }

    private static FlowSpec parseSpec(String id, String fields) throws JsonProcessingException {
        return FlowSpecJson.parseSpec(MAPPER.readTree(createJson(id, fields)));
    }

    private static FlowSpec parseRow(String text, Format format, FlowSpec storedSpec) throws IOException {
        FlowSheet sheet = parseSheet(text, format, storedSpec);
        assertThat(sheet.getErrors()).isEmpty();
        return sheet.getRows().get(0).spec();
    }

    private static FlowSheet parseSheet(String text, Format format, FlowSpec... storedSpecs) throws IOException {
        return FlowFiles.readSheet(
                new ByteArrayInputStream(text.getBytes(UTF_8)),
                format,
                Stream.of(storedSpecs).collect(toMap(FlowSpec::getId, spec -> spec)));
    }
}
