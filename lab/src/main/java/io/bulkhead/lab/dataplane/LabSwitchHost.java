package io.bulkhead.lab.dataplane;

import com.google.common.collect.Maps;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.lab.channel.CommandServer;
import io.bulkhead.lab.channel.FileTransfer;
import io.bulkhead.lab.dataplane.FlowRegistry.Traffic;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.softswitch.host.Partition;
import io.bulkhead.softswitch.host.SwitchHost;
import io.bulkhead.softswitch.host.SwitchHostConfig;
import io.bulkhead.softswitch.link.Wiring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The lab's switch-host process: a {@link SwitchHost} with recorders, traffic and faults. */
public final class LabSwitchHost {

    /** The lab's parts of one partition, which only its thread uses. */
    private record Agent(Partition partition, Recorder recorder, TrafficSource traffic, FaultInjector faults) {}

    private final List<Agent> agents = new ArrayList<>();
    private final SwitchHost host;
    private final List<Path> recordingFiles;

    private LabSwitchHost(
            Deployment deployment, StateDirectory directory, StateDirectory.Settings settings, int hostIndex)
            throws IOException {
        recordingFiles = directory.listRecordingFiles(settings.layout(), hostIndex);
        for (Path file : recordingFiles) {
            Files.deleteIfExists(file);
        }
        Wiring wiring = new Wiring(NetworkFile.read(directory.getNetworkFile()));
        Map<Integer, Recorder> recorders = Maps.toMap(
                settings.layout().listPartitions(hostIndex), partition -> new Recorder(wiring, directory, partition));
        IntFunction<Recorder> getRecorder = partition -> Objects.requireNonNull(recorders.get(partition));
        host = SwitchHost.start(
                new SwitchHostConfig(deployment, wiring, settings.layout(), hostIndex, settings.limits()),
                LabClock::getTimeNs,
                getRecorder::apply);
        for (Partition partition : host.getPartitions()) {
            agents.add(new Agent(
                    partition,
                    getRecorder.apply(partition.getIndex()),
                    new TrafficSource(
                            wiring, partition.getFabric(), settings.layout().hasPartitionPerSwitch(wiring)),
                    new FaultInjector(wiring, partition.getFabric())));
        }
    }

    /** The arguments are the deployment, the state directory and the index of this host. */
    public static void main(String[] arguments) throws IOException {
        StateDirectory directory = new StateDirectory(Path.of(arguments[1]));
        StateDirectory.Settings settings = directory.readSettings();
        int hostIndex = Integer.parseInt(arguments[2]);
        LabSwitchHost host = new LabSwitchHost(new Deployment(Path.of(arguments[0])), directory, settings, hostIndex);
        try (CommandServer<HostCommand> server = new CommandServer<>(
                settings.layout().addresses().get(hostIndex),
                settings.token(),
                HostCommand.class,
                host::executeCommand)) {
            server.serveCommands();
        }
    }

    private CommandServer.Reply executeCommand(HostCommand command) {
        if (command instanceof HostCommand.SendRecordings) {
            return FileTransfer.createReply(recordingFiles);
        }
        if (command instanceof HostCommand.SetCondition condition) {
            return CommandServer.Reply.createJson(List.of(host.scheduleInAllPartitions(
                    condition.timeNs(), partition -> FaultInjector.setCondition(condition, partition))));
        }
        List<CompletableFuture<Long>> results = agents.stream()
                .map(agent -> agent.partition.submit(() -> executeCommand(command, agent)))
                .toList();
        return CommandServer.Reply.createJson(
                results.stream().map(CompletableFuture::join).toList());
    }

    private static long executeCommand(HostCommand command, Agent agent) {
        long result = 0;
        if (command instanceof HostCommand.SetTraffic setTraffic) {
            for (Traffic traffic : setTraffic.flows()) {
                agent.traffic.setTraffic(traffic);
            }
        } else if (command instanceof HostCommand.StopTraffic) {
            agent.traffic.stopTraffic();
            result = agent.traffic.getSentPacketCount() - agent.recorder.getFinishedPacketCount();
        } else if (command instanceof HostCommand.InjectFrames injectFrames) {
            agent.faults.setInjection(injectFrames);
        } else if (command instanceof HostCommand.SetTransitPolicy setPolicy) {
            agent.faults.setTransitPolicy(setPolicy.domainIndex(), setPolicy.policy());
        } else {
            // The run is over, so the thread may wait for the disk.
            agent.recorder.flush().join();
        }
        return result;
    }
}
