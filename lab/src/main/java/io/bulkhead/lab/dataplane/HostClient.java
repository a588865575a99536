package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.channel.CommandClient;
import io.bulkhead.lab.channel.FileTransfer;
import io.bulkhead.softswitch.host.HostLayout;
import io.bulkhead.softswitch.link.Wiring;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sends commands to the switch hosts of a lab, which work concurrently. Thread-safe. */
final class HostClient {
    private final HostLayout layout;
    private final CommandClient client;
    private final Wiring wiring;
    private final int[] partitionBySwitch;

    HostClient(StateDirectory.Settings settings, Wiring wiring) {
        this.wiring = wiring;
        layout = settings.layout();
        client = new CommandClient(settings.token());
        partitionBySwitch = layout.assignSwitches(wiring);
    }

    List<Integer> listHosts() {
        return IntStream.range(0, layout.addresses().size()).boxed().toList();
    }

    int getHostOfSwitch(int switchIndex) {
        return layout.getHostOfPartition(partitionBySwitch[switchIndex]);
    }

    int getHostOfEndpoint(int endpointIndex) {
        return getHostOfSwitch(wiring.getSwitchOfEndpoint(endpointIndex));
    }

    int getHostOfLinkEnd(int linkEnd) {
        return getHostOfSwitch(wiring.getSwitchOfLinkEnd(linkEnd));
    }

    LongSummaryStatistics broadcastCommand(HostCommand command) throws IOException {
        return sendCommands(listHosts(), host -> command);
    }

    /** Returns the answers of all partitions of {@code hosts}. */
    LongSummaryStatistics sendCommands(Collection<Integer> hosts, IntFunction<HostCommand> getCommand)
            throws IOException {
        return CommandClient.callAll(shuffleHosts(hosts), host -> sendCommand(host, getCommand.apply(host))).stream()
                .flatMapToLong(Arrays::stream)
                .summaryStatistics();
    }

    /** Returns those of {@code hosts} that do not execute {@code command}, such as those that are starting. */
    List<Integer> listFailingHosts(List<Integer> hosts, HostCommand command) throws IOException {
        List<Optional<Integer>> failures = CommandClient.callAll(shuffleHosts(hosts), host -> {
            try {
                sendCommand(host, command);
                return Optional.empty();
            } catch (IOException notRunning) {
                return Optional.of(host);
            }
        });
        return failures.stream().flatMap(Optional::stream).toList();
    }

    /** Copies the recordings of the hosts that are not on {@code localMachine} to {@code directory}. */
    void fetchRecordings(String localMachine, StateDirectory directory) throws IOException {
        CommandClient.callAll(
                shuffleHosts(listHosts()).stream()
                        .map(layout.addresses()::get)
                        .filter(address -> !address.host().equals(localMachine))
                        .toList(),
                address -> client.sendCommand(
                        address, new HostCommand.SendRecordings(), FileTransfer.createReader(directory.path())));
    }

    /** Consecutive hosts share a machine, which would stall its switches if it got all the concurrent commands. */
    private static List<Integer> shuffleHosts(Collection<Integer> hosts) {
        List<Integer> shuffled = new ArrayList<>(hosts);
        Collections.shuffle(shuffled, new Random(0));
        return shuffled;
    }

    private long[] sendCommand(int host, HostCommand command) throws IOException {
        return client.sendCommand(layout.addresses().get(host), command, CommandClient.createJsonReader(long[].class));
    }
}
