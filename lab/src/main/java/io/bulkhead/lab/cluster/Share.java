package io.bulkhead.lab.cluster;

import com.google.common.collect.Maps;
import io.bulkhead.deployment.JvmOptions;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.gateway.GatewayMain;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.channel.CommandServer.Reply;
import io.bulkhead.lab.channel.FileTransfer;
import io.bulkhead.lab.dataplane.HostStarter;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.lab.process.ProcessGroup;
import io.bulkhead.lab.process.ProcessGroup.Signal;
import io.bulkhead.lab.process.ResourceMonitor;
import io.bulkhead.lab.workload.Action.Disk;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** This machine's share of a lab's processes, which on a single machine is all of them. Closing it stops them. */
final class Share implements AutoCloseable {
    private final LabDirectory directory;
    private final Layout layout;
    private final String machine;
    private final Path logDirectory;
    private final ProcessGroup processes;
    private final ReplicaLauncher launcher;
    private final Map<String, Layout.Replica> replicas = new LinkedHashMap<>();
    private final Map<String, List<Process>> killedProcesses = new ConcurrentHashMap<>();

    Share(
            LabDirectory directory,
            Layout layout,
            String machine,
            Path logDirectory,
            Set<String> compromisableGroups,
            HeapPolicy heapPolicy)
            throws IOException {
        this.directory = directory;
        this.layout = layout;
        this.machine = machine;
        this.logDirectory = logDirectory;
        layout.replicas().stream()
                .filter(replica -> replica.host().equals(machine))
                .forEach(replica -> replicas.put(replica.name(), replica));
        processes = new ProcessGroup(logDirectory);
        launcher = new ReplicaLauncher(compromisableGroups, JvmSizing.choose(layout, replicas.size(), heapPolicy));
    }

    void startControllers(Progress progress) throws IOException {
        processes.getClassArchive().build(progress);
        progress.report("starting " + replicas.size() + " controller replicas");
        for (String replica : replicas.keySet()) {
            startReplica(replica);
        }
        for (Layout.Gateway gateway : layout.gateways()) {
            if (gateway.host().equals(machine)) {
                processes.launch(
                        gateway.name(),
                        launcher.sizing().getOptions(JvmOptions.GATEWAY),
                        GatewayMain.class,
                        List.of(getDirectory(gateway.name()).path().toString()));
            }
        }
    }

    void startSwitchHosts(Network network) throws IOException {
        HostStarter.launchHosts(
                directory.root(), network.switches().size(), directory.getSwitchState(), machine, processes);
    }

    ResourceMonitor startResourceMonitor(Path outputFile) throws IOException {
        return new ResourceMonitor(
                processes,
                Maps.toMap(replicas.keySet(), name -> getDirectory(name).getDataDirectory()),
                outputFile);
    }

    Reply executeCommand(ShareCommand command) throws IOException, InterruptedException {
        if (command instanceof ShareCommand.Kill kill) {
            kill.replicas().forEach(name -> killedProcesses.put(name, processes.kill(List.of(name))));
        } else if (command instanceof ShareCommand.SendSignal signal) {
            processes.sendSignal(signal.signal(), signal.replicas());
        } else if (command instanceof ShareCommand.Restart restart) {
            for (String replica : restart.replicas()) {
                restartReplica(replica, restart.disk());
            }
        } else if (command instanceof ShareCommand.SaveDisks save) {
            for (String replica : save.replicas()) {
                saveDisk(replica);
            }
        } else if (command instanceof ShareCommand.GetFailure) {
            return Reply.createJson(describeFailure());
        } else if (command instanceof ShareCommand.SendLogs) {
            try (Stream<Path> files = Files.list(logDirectory)) {
                return FileTransfer.createReply(
                        files.filter(Files::isRegularFile).toList());
            }
        } else {
            close();
        }
        return Reply.EMPTY;
    }

    ProcessGroup getProcesses() {
        return processes;
    }

    Path getLogDirectory() {
        return logDirectory;
    }

    boolean isCompromisable(String group) {
        return launcher.compromisableGroups().contains(group);
    }

    @Override
    public void close() {
        processes.close();
    }

    private String describeFailure() {
        try {
            processes.checkAlive();
            return "";
        } catch (IOException e) {
            return "on " + machine + ", " + e.getMessage();
        }
    }

    private void startReplica(String name) throws IOException {
        processes.launch(name, launcher.createCommand(getReplica(name), getDirectory(name)));
    }

    private void restartReplica(String name, Disk disk) throws IOException, InterruptedException {
        Path savedDisk = getSavedDisk(name);
        if (disk == Disk.OLD && !Files.exists(savedDisk)) {
            throw new IOException("disk=old: " + name + " has no copy from time 0");
        }
        for (Process process : killedProcesses.getOrDefault(name, List.of())) {
            process.waitFor();
        }
        Path data = getDirectory(name).getDataDirectory();
        if (disk != Disk.KEPT) {
            Directories.deleteTree(data);
        }
        if (disk == Disk.OLD) {
            Directories.copyTree(savedDisk, data);
        }
        startReplica(name);
    }

    /** The replica is paused meanwhile, so that its copy is consistent. */
    private void saveDisk(String name) throws IOException, InterruptedException {
        Path copy = getSavedDisk(name);
        Directories.deleteTree(copy);
        Files.createDirectories(copy.getParent());
        processes.sendSignal(Signal.STOP, List.of(name));
        try {
            Directories.copyTree(getDirectory(name).getDataDirectory(), copy);
        } finally {
            processes.sendSignal(Signal.CONT, List.of(name));
        }
    }

    private Layout.Replica getReplica(String name) {
        Layout.Replica replica = replicas.get(name);
        if (replica == null) {
            throw new IllegalArgumentException("replica \"" + name + "\" does not run on " + machine);
        }
        return replica;
    }

    private ProcessDirectory getDirectory(String process) {
        return directory.getDeployment().getProcess(process);
    }

    private Path getSavedDisk(String name) {
        return directory.getLabFile("saved-disks").resolve(getReplica(name).name());
    }
}
