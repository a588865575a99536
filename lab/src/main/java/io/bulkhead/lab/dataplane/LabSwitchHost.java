package io.bulkhead.lab.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.lab.dataplane.FlowRegistry.Traffic;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.softswitch.host.Partition;
import io.bulkhead.softswitch.host.SwitchHost;
import io.bulkhead.softswitch.host.SwitchHostConfig;
import io.bulkhead.softswitch.link.Wiring;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lab's switch-host process: a {@link SwitchHost} with recorders, traffic and faults, commanded on loopback. */
public final class LabSwitchHost {
    private static final Logger LOG = LoggerFactory.getLogger(LabSwitchHost.class);
    private static final int READ_TIMEOUT_MS = 30_000;

    /** The lab's parts of one partition, which only its thread uses. */
    private record Agent(Partition partition, Recorder recorder, TrafficSource traffic, FaultInjector faults) {}

    private final List<Agent> agents = new ArrayList<>();
    private final byte[] token;

    private LabSwitchHost(StateDirectory directory, int hostIndex) throws IOException {
        StateDirectory.Settings settings = directory.readSettings();
        token = settings.token().getBytes(UTF_8);
        Wiring wiring = new Wiring(NetworkFile.read(directory.getNetworkFile()));
        List<Recorder> recorders = IntStream.range(0, settings.layout().getPartitionCount())
                .mapToObj(partition -> new Recorder(wiring.getNetwork(), directory, partition))
                .toList();
        Deployment deployment = new Deployment(Path.of(settings.deploymentDirectory()));
        SwitchHost host = SwitchHost.start(
                new SwitchHostConfig(deployment, wiring, settings.layout(), hostIndex, settings.limits()),
                LabClock::getTimeNs,
                recorders::get);
        for (Partition partition : host.getPartitions()) {
            agents.add(new Agent(
                    partition,
                    recorders.get(partition.getIndex()),
                    new TrafficSource(wiring, partition.getFabric()),
                    new FaultInjector(wiring, partition)));
        }
    }

    /** The arguments are the state directory and the index of this host. */
    public static void main(String[] arguments) throws IOException {
        StateDirectory directory = new StateDirectory(Path.of(arguments[0]));
        int hostIndex = Integer.parseInt(arguments[1]);
        try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            LabSwitchHost host = new LabSwitchHost(directory, hostIndex);
            JsonFiles.write(directory.getControlPortFile(hostIndex), server.getLocalPort());
            while (!server.isClosed()) {
                host.serveCommand(server.accept());
            }
        }
    }

    private void serveCommand(Socket socket) {
        try (socket) {
            socket.setSoTimeout(READ_TIMEOUT_MS);
            InputStream input = socket.getInputStream();
            if (!MessageDigest.isEqual(token, input.readNBytes(token.length))) {
                throw new IOException("the token is wrong");
            }
            HostCommand command = HostCommand.MAPPER.readValue(input.readAllBytes(), HostCommand.class);
            List<CompletableFuture<Long>> results = agents.stream()
                    .map(agent -> agent.partition.submit(() -> executeCommand(command, agent)))
                    .toList();
            socket.getOutputStream()
                    .write(HostCommand.MAPPER.writeValueAsBytes(
                            results.stream().map(CompletableFuture::join).toList()));
        } catch (IOException | RuntimeException e) {
            LOG.warn("A command failed", e);
        }
    }

    private static long executeCommand(HostCommand command, Agent agent) {
        long result = 0;
        if (command instanceof HostCommand.SetCondition setCondition) {
            result = agent.faults.scheduleCondition(setCondition);
        } else if (command instanceof HostCommand.SetTraffic setTraffic) {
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
