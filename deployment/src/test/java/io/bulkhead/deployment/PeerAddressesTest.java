package io.bulkhead.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PeerAddressesTest {
    /** As release 0.4.0 wrote it. */
    private static final String CONFIG = """
            {"name": "controller-west-1", "group": "west", "listen": {"raft": "a:1"},
             "replicas": {"controller-west-1": "a:1", "controller-west-2": "b:1"},
             "parent_group": "parent", "parents": ["c:1", "d:1"], "shares_interior": true}
            """;

    private int writeCount;

    @Test
    void followsEachMoveAndIgnoresAnIncompleteFile(@TempDir Path root) throws IOException {
        ProcessDirectory directory = new ProcessDirectory(root);
        writeConfig(directory, CONFIG);
        ControllerConfig config = directory.readConfig(ControllerConfig.class);
        PeerAddresses addresses = PeerAddresses.follow(directory, config);
        assertThat(config.site()).isEmpty();
        assertThat(addresses.apply(Address.parse("b:1"))).hasToString("b:1");

        writeConfig(directory, CONFIG.replace("b:1", "x:2").replace("d:1", "y:3"));
        assertThat(addresses.apply(Address.parse("b:1"))).hasToString("x:2");
        assertThat(addresses.apply(Address.parse("c:1"))).hasToString("c:1");
        assertThat(addresses.apply(Address.parse("d:1"))).hasToString("y:3");

        writeConfig(directory, CONFIG.substring(0, 40));
        assertThat(addresses.apply(Address.parse("b:1"))).hasToString("x:2");

        writeConfig(directory, CONFIG);
        assertThat(addresses.apply(Address.parse("b:1"))).hasToString("b:1");
    }

    private void writeConfig(ProcessDirectory directory, String text) throws IOException {
        Files.writeString(directory.getConfigFile(), text);
        Files.setLastModifiedTime(directory.getConfigFile(), FileTime.fromMillis(1_000L * ++writeCount));
    }
}
