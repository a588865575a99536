package io.bulkhead.lab.dataplane;

import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.deployment.JvmOptions;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.host.HostLayout;
import io.bulkhead.transport.Address;
import java.io.IOException;
import java.net.DatagramSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;

/** Sizes and launches the switch hosts of a lab on this machine. */
final class HostStarter {
    /** With three controller connections each, a host stays below a limit of 20,000 file descriptors. */
    private static final int MAX_SWITCHES_PER_HOST = 6000;

    private static final int BASE_HEAP_MIB = 192;
    private static final int HEAP_KIB_PER_SWITCH = 512;

    private static final int SWITCHES_PER_THREAD = 375;
    private static final long START_TIMEOUT_NS = 120_000_000_000L;
    private static final long POLL_INTERVAL_NS = 20_000_000;

    private HostStarter() {}

    /** Uses at most half of the cores, since the controllers are busy at the same time as the switches. */
    static HostLayout chooseLayout(Network network) throws IOException {
        int switchCount = network.switches().size();
        int defaultHostCount = (switchCount + MAX_SWITCHES_PER_HOST - 1) / MAX_SWITCHES_PER_HOST;
        int hostCount = Integer.getInteger("bulkhead.lab.switchHosts", Math.max(1, defaultHostCount));
        int threadCount =
                Math.min(switchCount / SWITCHES_PER_THREAD, Runtime.getRuntime().availableProcessors() / 2);
        int threadsPerHost = Integer.getInteger("bulkhead.lab.switchThreads", Math.max(1, threadCount / hostCount));
        return new HostLayout(findFreeAddresses(hostCount), threadsPerHost);
    }

    /** Returns once every host accepts commands. */
    static void startHosts(
            Path deploymentDirectory,
            Network network,
            HostLayout layout,
            SwitchLimits limits,
            StateDirectory directory,
            ProcessLauncher launcher)
            throws IOException {
        directory.prepare();
        NetworkFile.write(network, directory.getNetworkFile());
        JsonFiles.write(
                directory.getSettingsFile(),
                new StateDirectory.Settings(
                        deploymentDirectory.toAbsolutePath().toString(),
                        layout,
                        limits,
                        UUID.randomUUID().toString()));
        List<ProcessHandle> processes = new ArrayList<>();
        for (int index = 0; index < layout.addresses().size(); index++) {
            List<String> arguments = List.of(directory.path().toAbsolutePath().toString(), Integer.toString(index));
            processes.add(launcher.launch(
                    getName(index),
                    getJvmOptions(network.switches().size() / layout.addresses().size()),
                    LabSwitchHost.class,
                    arguments));
        }
        long deadlineNs = System.nanoTime() + START_TIMEOUT_NS;
        for (int index = 0; index < processes.size(); index++) {
            while (!Files.exists(directory.getControlPortFile(index))) {
                if (!processes.get(index).isAlive() || System.nanoTime() > deadlineNs) {
                    throw new IOException(getName(index) + " did not start; see its log");
                }
                LockSupport.parkNanos(POLL_INTERVAL_NS);
            }
        }
    }

    static List<Address> findFreeAddresses(int count) throws IOException {
        List<DatagramSocket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < count) {
                sockets.add(new DatagramSocket(new Address(Address.LOOPBACK, 0).toSocketAddress()));
            }
            return sockets.stream()
                    .map(socket -> new Address(Address.LOOPBACK, socket.getLocalPort()))
                    .toList();
        } finally {
            sockets.forEach(DatagramSocket::close);
        }
    }

    /** Commits the expected heap at the start, so that a burst of table changes causes no page faults or resizing. */
    private static List<String> getJvmOptions(int switchCount) {
        int heapMib = BASE_HEAP_MIB + switchCount * HEAP_KIB_PER_SWITCH / 1024;
        List<String> options = new ArrayList<>(JvmOptions.SWITCH_HOST.getOptions());
        options.addAll(List.of("-Xms" + heapMib + "m", "-Xmn" + heapMib / 4 + "m", "-XX:+AlwaysPreTouch"));
        return options;
    }

    private static String getName(int hostIndex) {
        return "switch-host-" + (hostIndex + 1);
    }
}
