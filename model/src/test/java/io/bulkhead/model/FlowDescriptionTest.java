package io.bulkhead.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlowDescriptionTest {
    private static FlowSpec createSpec(String description) {
        return FlowSpecs.validate(FlowSpec.newBuilder()
                .setId("f1")
                .setSource("a")
                .setDestination("b")
                .setPort(1)
                .setBandwidthKbps(2)
                .setMaxLatencyUs(3)
                .setDescription(description)
                .build());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "=1+1",
                "a;=1+1; @b;'-c",
                "+SUM(A1)",
                "-2",
                "@x",
                "'=1",
                "'quoted'",
                "Line 401, \"north\"; \u00e4 \uD83D\uDE00",
                " \t=1"
            })
    void csvCellStartsNoFormulaAndImportsUnchanged(String description, @TempDir Path directory) throws IOException {
        Path file = directory.resolve("flows.csv");
        FlowSpec spec = createSpec(description);

        FlowFiles.writeFlows(file, List.of(spec));

        assertThat(Files.readString(file)).doesNotContainPattern("[,;]\"?\\s*[=+@-]");
        assertThat(FlowFiles.readSheet(file).getRows()).map(FlowSheet.Row::spec).containsExactly(spec);
    }

    @Test
    void joinsLinesAndRejectsControlCharactersAndLongText() {
        assertThat(createSpec(" two\r\nlines ").getDescription()).isEqualTo("two lines");
        assertThatThrownBy(() -> createSpec("\u001b[2J")).hasMessageContaining("control character");
        assertThatThrownBy(() -> createSpec("x".repeat(201))).hasMessageContaining("at most 200");
    }
}
