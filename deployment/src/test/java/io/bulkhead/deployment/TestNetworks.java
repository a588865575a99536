package io.bulkhead.deployment;

import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.NetworkFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;

final class TestNetworks {
    /** One element per line, so that a test can add or remove one by replacing text. */
    static final String TWO_DOMAINS = """
            {"domains": [
              {"id": "north"},
              {"id": "carrier"}],
             "switches": [
              {"id": "north-a", "domain": "north", "datapath_id": 1},
              {"id": "north-b", "domain": "north", "datapath_id": 2},
              {"id": "carrier-a", "domain": "carrier", "datapath_id": 3}],
             "links": [
              {"id": "ring-1", "a": "north-a", "b": "north-b", "a_port": 1, "b_port": 1, "latency_us": 10, "capacity_mbps": 100},
              {"id": "ring-2", "a": "north-a", "b": "north-b", "a_port": 2, "b_port": 2, "latency_us": 20, "capacity_mbps": 100, "srlgs": ["duct"]},
              {"id": "lease", "a": "north-b", "b": "carrier-a", "a_port": 3, "b_port": 1, "latency_us": 30, "capacity_mbps": 100}],
             "endpoints": [
              {"id": "pmu", "switch": "north-a", "port": 9, "ip": "10.0.0.1"},
              {"id": "pdc", "switch": "carrier-a", "port": 9, "ip": "10.0.0.2"}]}
            """;

    private TestNetworks() {}

    static Inventories split(Path directory, String json) throws IOException {
        Path file = Files.writeString(Files.createTempFile(directory, "network", ".json"), json);
        return Inventories.split(NetworkFile.read(file), new Random(json.hashCode()));
    }
}
