package io.bulkhead.lab.dataplane;

import io.bulkhead.deployment.ApiToken;
import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.host.HostLayout;
import io.bulkhead.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The files that the lab and its switch hosts share. Each machine has a copy. */
public record StateDirectory(Path path) {
    /**
     * What all hosts have in common.
     *
     * @param layout each host also takes commands at its address, over TCP
     * @param token authenticates commands; only the file's owner can read it
     */
    record Settings(HostLayout layout, SwitchLimits limits, String token) {}

    public void create(Network network, HostLayout layout, SwitchLimits limits) throws IOException {
        JsonFiles.write(getSettingsFile(), new Settings(layout, limits, ApiToken.generateSecret()));
        NetworkFile.write(network, getNetworkFile());
    }

    public List<String> listMachines() throws IOException {
        return readSettings().layout().addresses().stream()
                .map(Address::host)
                .distinct()
                .toList();
    }

    /** Exists only on the machines that follow the first machine's clock. */
    public Path getClockOffsetFile(String machine) {
        return path.resolve("clock-offset-" + machine + ".bin");
    }

    Settings readSettings() throws IOException {
        return JsonFiles.read(getSettingsFile(), Settings.class);
    }

    public Path getNetworkFile() {
        return path.resolve("network.json");
    }

    Path getTableChangesFile(int partition) {
        return path.resolve("table-changes-" + partition + ".bin");
    }

    Path getPacketRunsFile(int partition) {
        return path.resolve("packet-runs-" + partition + ".bin");
    }

    List<Path> listRecordingFiles(HostLayout layout, int hostIndex) {
        return layout.listPartitions(hostIndex).stream()
                .flatMap(partition -> Stream.of(getTableChangesFile(partition), getPacketRunsFile(partition)))
                .toList();
    }

    private Path getSettingsFile() {
        return path.resolve("settings.json");
    }
}
