package io.bulkhead.lab.dataplane;

import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.host.HostLayout;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The files that the lab and its switch hosts share. */
record StateDirectory(Path path) {
    /**
     * What all hosts have in common.
     *
     * @param token authenticates commands; only the file's owner can read it
     */
    record Settings(String deploymentDirectory, HostLayout layout, SwitchLimits limits, String token) {}

    /** Creates the directory, and deletes what the hosts of an earlier start have written. */
    void prepare() throws IOException {
        Files.createDirectories(path);
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(path, "{control-port,table-changes,packet-runs}-*")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    Settings readSettings() throws IOException {
        return JsonFiles.read(getSettingsFile(), Settings.class);
    }

    Path getSettingsFile() {
        return path.resolve("settings.json");
    }

    Path getNetworkFile() {
        return path.resolve("network.json");
    }

    /** Holds the loopback port for commands, and exists once the host is running. */
    Path getControlPortFile(int hostIndex) {
        return path.resolve("control-port-" + hostIndex + ".json");
    }

    Path getTableChangesFile(int partition) {
        return path.resolve("table-changes-" + partition + ".bin");
    }

    Path getPacketRunsFile(int partition) {
        return path.resolve("packet-runs-" + partition + ".bin");
    }
}
