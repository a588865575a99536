package io.bulkhead.lab.cluster;

import io.bulkhead.lab.Progress;
import io.bulkhead.lab.channel.CommandClient;
import io.bulkhead.lab.channel.FileTransfer;
import io.bulkhead.transport.Address;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Commands the {@link Share} of each machine of a lab, this one's included. Thread-safe. */
final class Machines {
    private static final Duration JOIN_STALL_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

    private final Layout layout;
    private final String localMachine;
    private final Share localShare;
    private final CommandClient client;
    private final List<Address> otherMachines;
    private long nextCheckNs = System.nanoTime();
    private boolean hasJoined;

    Machines(Layout layout, String localMachine, Share localShare) {
        this.layout = layout;
        this.localMachine = localMachine;
        this.localShare = localShare;
        client = new CommandClient(layout.token());
        otherMachines = layout.machines().stream()
                .filter(address -> !address.host().equals(localMachine))
                .toList();
    }

    /** Sends each machine that runs some of {@code replicas} the command for their names. */
    void commandReplicas(List<Layout.Replica> replicas, Function<List<String>, ShareCommand> createCommand)
            throws IOException, InterruptedException {
        Map<String, List<String>> namesByMachine = replicas.stream()
                .collect(Collectors.groupingBy(
                        Layout.Replica::host,
                        TreeMap::new,
                        Collectors.mapping(Layout.Replica::name, Collectors.toList())));
        List<String> localNames = namesByMachine.remove(localMachine);
        if (localNames != null) {
            localShare.executeCommand(createCommand.apply(localNames));
        }
        CommandClient.callAll(
                namesByMachine.entrySet(),
                entry -> client.sendCommand(
                        layout.getMachine(entry.getKey()), createCommand.apply(entry.getValue()), InputStream::read));
    }

    synchronized void waitUntilJoined(Progress progress) throws IOException, InterruptedException {
        List<Address> missing = new ArrayList<>(otherMachines);
        progress.waitUntil(
                () -> {
                    missing.removeAll(checkMachines(missing));
                    return missing.stream()
                            .findFirst()
                            .map(first ->
                                    missing.size() + " machines have not run 'lab up --host', such as " + first.host());
                },
                JOIN_STALL_TIMEOUT);
        hasJoined = true;
    }

    /** Throws if a process has exited that no fault has killed. The other machines are asked every few seconds. */
    synchronized void checkAlive() throws IOException {
        localShare.getProcesses().checkAlive();
        if (hasJoined && System.nanoTime() - nextCheckNs >= 0) {
            checkMachines(otherMachines);
            nextCheckNs = System.nanoTime() + CHECK_INTERVAL.toNanos();
        }
    }

    /**
     * Copies each other machine's logs to a directory of its name, and stops its share. A machine that is down, as
     * after a test of power loss, is only reported.
     *
     * @return the descriptions of the processes that had exited by themselves
     */
    synchronized List<String> releaseOthers(Progress progress) throws IOException {
        hasJoined = false;
        List<String> failures = CommandClient.callAll(otherMachines, machine -> {
            try {
                String failure = fetchFailure(machine);
                client.sendCommand(
                        machine, new ShareCommand.SendLogs(), FileTransfer.createReader(getLogCopy(machine.host())));
                client.sendCommand(machine, new ShareCommand.Stop(), InputStream::read);
                return failure;
            } catch (IOException e) {
                progress.report("cannot collect the logs of " + machine.host() + ": " + e.getMessage());
                return "";
            }
        });
        return failures.stream().filter(failure -> !failure.isEmpty()).toList();
    }

    Path getLogCopy(String machine) {
        return localShare.getLogDirectory().resolve(machine);
    }

    /** Returns the {@code machines} that answer, and throws if one of them reports a failure. */
    private List<Address> checkMachines(List<Address> machines) throws IOException {
        List<Optional<Address>> answers = CommandClient.callAll(machines, machine -> {
            String failure;
            try {
                failure = fetchFailure(machine);
            } catch (CommandClient.RejectionException e) {
                throw e;
            } catch (IOException unreachable) {
                return Optional.empty();
            }
            if (!failure.isEmpty()) {
                throw new IOException(failure);
            }
            return Optional.of(machine);
        });
        return answers.stream().flatMap(Optional::stream).toList();
    }

    private String fetchFailure(Address machine) throws IOException {
        return client.sendCommand(machine, new ShareCommand.GetFailure(), CommandClient.createJsonReader(String.class));
    }
}
