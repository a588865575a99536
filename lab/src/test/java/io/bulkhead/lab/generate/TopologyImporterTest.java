package io.bulkhead.lab.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopologyImporterTest {
    private static final String GRAPH = """
            <graphml xmlns="http://graphml.graphdrawing.org/xmlns">
              <key id="n" attr.name="label"/><key id="y" attr.name="Latitude"/><key id="x" attr.name="Longitude"/>
              <key id="s" attr.name="LinkSpeedRaw"/>
              <graph>
                <node id="0"><data key="n">Zürich HB</data><data key="y">0</data><data key="x">0</data></node>
                <node id="1"><data key="n">Zürich HB</data></node>
                <node id="2"><data key="y">0</data><data key="x">2</data></node>
                <node id="3"/>
                <edge source="0" target="1"><data key="s">1.0E10</data></edge>
                <edge source="1" target="2"/><edge source="1" target="2"/><edge source="2" target="2"/>
              </graph>
            </graphml>
            """;

    @TempDir
    Path directory;

    @Test
    void importsAnUntidyGraphAndSaysWhatItAssumed() throws IOException {
        TopologyImporter.Result result = importText(GRAPH, 2);
        Network network = WorkloadGenerator.addTraffic(result.topology(), new TrafficOptions(20, 60, 0), 1)
                .workload()
                .network();

        assertThat(network.switches()).extracting(Switch::id).containsExactly("zurich-hb", "zurich-hb-2", "2");
        assertThat(network.switches()).extracting(Switch::domain).containsExactly("domain-1", "domain-1", "domain-2");
        assertThat(network.links())
                .as("one degree is 111 km")
                .extracting(Link::latencyUs)
                .containsExactly(677, 677, 677);
        assertThat(network.links()).extracting(Link::reservableKbps).containsExactly(10_000_000L, 10_000L, 10_000L);
        assertThat(result.assumptions())
                .contains(
                        "Nodes left out as unreachable from the rest: 1.",
                        "Nodes without coordinates, put between their neighbors: 1.",
                        "Self-loops left out: 1.",
                        "Links without a speed, sized for their load: 2.");
    }

    @Test
    void namesTheCauseOfBadInput() {
        assertThatThrownBy(() -> importText(GRAPH, 4)).hasMessageContaining("domains=4; expected 1 to 3");
        assertThatThrownBy(() -> importText("id,source", 1)).hasMessageContainingAll("graph.graphml", "invalid XML");
        assertThatThrownBy(() -> importText("<svg/>", 1)).hasMessageContaining("expected <graphml>");
        assertThatThrownBy(() -> importText("<!DOCTYPE graphml>" + GRAPH, 1)).hasMessageContaining("DOCTYPE");
        assertThatThrownBy(() -> importText(GRAPH.replace("target=\"1\"", "target=\"9\""), 1))
                .hasMessageContaining("edge target=\"9\"");
        assertThatThrownBy(() -> importText(GRAPH.replace("\"x\">2", "\"x\">2,5"), 1))
                .hasMessageContaining("node 2: longitude=\"2,5\"");
    }

    private TopologyImporter.Result importText(String text, int domainCount) throws IOException {
        return TopologyImporter.importFile(Files.writeString(directory.resolve("graph.graphml"), text), domainCount);
    }
}
