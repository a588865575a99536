package io.bulkhead.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiversTest {
    private static final FlowSpec STREAM = FlowSpec.newBuilder()
            .setId("s")
            .setSource("pmu")
            .addAllDestinations(List.of("a", "b"))
            .setGroupIp(239 << 24 | 1)
            .setPort(4713)
            .setBandwidthKbps(64)
            .setMaxLatencyUs(20_000)
            .build();
    private static final FlowSpec SINGLE =
            STREAM.toBuilder().clearDestinations().setDestination("a").build();

    static Stream<Arguments> listInvalidRequests() {
        List<String> seventeen =
                IntStream.range(0, 15).mapToObj(index -> "r" + index).toList();
        return Stream.of(
                Arguments.of("destination", STREAM.toBuilder().setDestination("c")),
                Arguments.of("destination", STREAM.toBuilder().clearDestinations()),
                Arguments.of("destinations", STREAM.toBuilder().clearGroupIp()),
                Arguments.of("destinations", STREAM.toBuilder().addDestinations("pmu")),
                Arguments.of("destinations", STREAM.toBuilder().addDestinations("a/b")),
                Arguments.of("destinations", STREAM.toBuilder().addAllDestinations(seventeen)),
                Arguments.of("diversity_group", STREAM.toBuilder().setDiversityGroup("g")),
                Arguments.of("bidirectional", STREAM.toBuilder().setBidirectional(true)),
                Arguments.of("id", STREAM.toBuilder().setId("s/a")));
    }

    @ParameterizedTest
    @MethodSource("listInvalidRequests")
    void errorNamesTheField(String expectedField, FlowSpec.Builder request) {
        assertThatThrownBy(() -> FlowSpecs.validate(request.build()))
                .isInstanceOf(InvalidFieldException.class)
                .hasMessageFindingMatch("^" + expectedField + "[ :]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"flows.csv", "flows.jsonl"})
    void fileKeepsBothKindsOfRequest(String fileName, @TempDir Path directory) throws IOException {
        List<FlowSpec> flows = List.of(
                FlowSpecs.validate(STREAM.toBuilder()
                        .setProtection(Protection.ONE_PLUS_ONE)
                        .build()),
                SINGLE.toBuilder().setId("t").setPort(1).build());

        FlowFiles.writeFlows(directory.resolve(fileName), flows);

        assertThat(FlowFiles.readFlows(directory.resolve(fileName))).isEqualTo(flows);
    }

    @Test
    void splitterDeletesTheFlowsThatARequestOmits() {
        RequestSplitter splitter = new RequestSplitter();

        assertThat(describeParts(splitter.splitRequest("s", SINGLE))).containsExactly("put s");
        assertThat(describeParts(splitter.splitRequest("s", STREAM))).containsExactly("delete s", "put s/a", "put s/b");
        assertThat(describeParts(splitter.splitRequest("s", null))).containsExactly("delete s/a", "delete s/b");
        assertThat(describeParts(splitter.splitRequest("s", SINGLE))).containsExactly("put s");
    }

    @Test
    void tagInTheSwitchesStaysTheSame() {
        assertThat(Receivers.computeTag("pdc-1")).isEqualTo(5359839686676219099L);
    }

    private static Stream<String> describeParts(List<RequestSplitter.Part> parts) {
        return parts.stream().map(part -> (part.spec() == null ? "delete " : "put ") + part.flowId());
    }
}
