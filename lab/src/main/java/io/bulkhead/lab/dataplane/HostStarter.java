package io.bulkhead.lab.dataplane;

import io.bulkhead.deployment.JvmOptions;
import io.bulkhead.model.network.Network;
import io.bulkhead.softswitch.host.HostLayout;
import io.bulkhead.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Sizes and launches the switch hosts of a lab. */
public final class HostStarter {
    /** With three controller connections each, a host stays below a limit of 20,000 file descriptors. */
    private static final int MAX_SWITCHES_PER_HOST = 6000;

    private static final int BASE_HEAP_MIB = 192;
    private static final int HEAP_KIB_PER_SWITCH = 512;
    private static final int SWITCHES_PER_THREAD = 375;

    /** A smaller machine runs networks whose forwarding saves less CPU time than the optimizing compiler takes. */
    private static final int MIN_CORE_COUNT_FOR_OPTIMIZING = 4;

    /** Dozens of such processes share each core, so they must be small and start cheaply. */
    private static final List<String> SINGLE_SWITCH_OPTIONS = List.of(
            "-Xms24m",
            "-Xmx256m",
            "-Xmn8m",
            "-XX:+UseSerialGC",
            "-XX:MaxTenuringThreshold=1",
            "-XX:MetaspaceSize=128m",
            "-XX:ActiveProcessorCount=1",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-XX:+ExitOnOutOfMemoryError",
            "-Dio.netty.leakDetection.level=disabled",
            "-Dio.netty.buffer.checkAccessible=false");

    private HostStarter() {}

    /** Uses at most half of this machine's cores, since the controllers are busy at the same time as the switches. */
    public static HostLayout chooseLocalLayout(Network network, Supplier<Address> addresses) {
        int switchCount = network.switches().size();
        int defaultHostCount = (switchCount + MAX_SWITCHES_PER_HOST - 1) / MAX_SWITCHES_PER_HOST;
        int hostCount = Integer.getInteger("bulkhead.lab.switchHosts", Math.max(1, defaultHostCount));
        int threadCount =
                Math.min(switchCount / SWITCHES_PER_THREAD, Runtime.getRuntime().availableProcessors() / 2);
        int threadsPerHost = Integer.getInteger("bulkhead.lab.switchThreads", Math.max(1, threadCount / hostCount));
        return new HostLayout(Stream.generate(addresses).limit(hostCount).toList(), threadsPerHost);
    }

    /** Launches the hosts of {@code machine}, and returns without waiting for them. */
    public static void launchHosts(
            Path deploymentDirectory,
            int switchCount,
            StateDirectory directory,
            String machine,
            ProcessLauncher launcher)
            throws IOException {
        HostLayout layout = directory.readSettings().layout();
        List<String> options = getJvmOptions(switchCount / layout.addresses().size());
        Path offsetFile = directory.getClockOffsetFile(machine);
        if (Files.exists(offsetFile)) {
            options.add("-D" + LabClock.OFFSET_FILE_PROPERTY + "=" + offsetFile);
        }
        for (int index = 0; index < layout.addresses().size(); index++) {
            if (layout.addresses().get(index).host().equals(machine)) {
                List<String> arguments =
                        List.of(deploymentDirectory.toString(), directory.path().toString(), Integer.toString(index));
                launcher.launch("switch-host-" + (index + 1), options, LabSwitchHost.class, arguments);
            }
        }
    }

    /**
     * Commits the expected heap at the start, so that a burst of table changes causes no page faults or resizing. Half of
     * what the switches add is young, because a collection in a storm stops all of them.
     */
    private static List<String> getJvmOptions(int switchCount) {
        if (switchCount == 1) {
            return new ArrayList<>(SINGLE_SWITCH_OPTIONS);
        }
        int heapMib = BASE_HEAP_MIB + switchCount * HEAP_KIB_PER_SWITCH / 1024;
        List<String> options = new ArrayList<>(JvmOptions.SWITCH_HOST.getOptions());
        options.addAll(List.of(
                "-Xms" + heapMib + "m", "-Xmn" + (heapMib / 2 - BASE_HEAP_MIB / 4) + "m", "-XX:+AlwaysPreTouch"));
        if (Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT_FOR_OPTIMIZING) {
            options.add("-XX:TieredStopAtLevel=1");
        }
        return options;
    }
}
