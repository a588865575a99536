package io.bulkhead.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.json.JsonMapper;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.ControllerStatus;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.JvmOptions;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.Service;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.dataplane.EmulatedNetwork;
import io.bulkhead.lab.dataplane.HostStarter;
import io.bulkhead.lab.dataplane.SoftwareNetwork;
import io.bulkhead.lab.dataplane.StateDirectory;
import io.bulkhead.lab.process.ProcessGroup;
import io.bulkhead.model.network.Network;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.host.HostLayout;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** The processes of the output of {@code bulkhead init}, started and stopped as a service manager would. */
final class TestDeployment implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static final JsonMapper MAPPER = new JsonMapper();

    final Deployment deployment;
    final ProcessGroup processes;

    /** A block of its own, since the deployment takes the ports that follow its first. */
    private final PortAllocator switchPorts = new PortAllocator();

    record Result(int exitCode, String output) {}

    TestDeployment(Path root) throws IOException {
        deployment = new Deployment(root.resolve("deployment"));
        processes = new ProcessGroup(root.resolve("logs"));
    }

    static Result tryCommand(Object... arguments) {
        StringWriter output = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
        return new Result(exitCode, output.toString());
    }

    static String runCommand(Object... arguments) {
        Result result = tryCommand(arguments);
        assertThat(result.exitCode).as(result.output).isZero();
        return result.output;
    }

    static void waitUntil(String description, Callable<Boolean> condition) {
        await(description)
                .atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(condition);
    }

    List<String> listServers() throws IOException {
        return List.copyOf(deployment.readListenAddresses().keySet());
    }

    void start(List<String> names, String... addedOptions) throws IOException {
        for (String name : names) {
            boolean isGateway = ProcessNames.isGateway(name);
            JvmOptions options = isGateway ? JvmOptions.GATEWAY : JvmOptions.DOMAIN;
            processes.launch(
                    name,
                    Stream.concat(
                                    options.getOptions().stream(),
                                    Stream.concat(Stream.of("-XX:TieredStopAtLevel=1"), Stream.of(addedOptions)))
                            .toList(),
                    Main.class,
                    List.of(
                            isGateway ? "gateway" : "controller",
                            deployment.getProcess(name).path().toString()));
        }
    }

    EmulatedNetwork startSwitches(Network network) throws IOException, InterruptedException {
        StateDirectory state = new StateDirectory(deployment.root().resolveSibling("switches"));
        state.create(
                network,
                new HostLayout(List.of(new Address(Address.LOOPBACK, switchPorts.allocatePort())), 1),
                SwitchLimits.NONE);
        HostStarter.launchHosts(deployment.root(), network.switches().size(), state, Address.LOOPBACK, processes);
        EmulatedNetwork switches = new SoftwareNetwork(network, state, Address.LOOPBACK);
        new Progress(new PrintWriter(Writer.nullWriter()))
                .waitUntil(
                        () -> switches.countStartingHosts() == 0
                                ? Optional.empty()
                                : Optional.of("the switches are starting"),
                        TIMEOUT);
        return switches;
    }

    /** Sends SIGTERM, and waits for the exits. */
    void stop(List<String> names) {
        List<ProcessHandle> handles = names.stream()
                .map(name ->
                        Objects.requireNonNull(processes.getRunningProcesses().get(name), name))
                .toList();
        handles.forEach(ProcessHandle::destroy);
        waitUntil(names + " have exited", () -> handles.stream().noneMatch(ProcessHandle::isAlive));
    }

    void waitUntilReady(List<String> names) {
        for (String name : names) {
            if (ProcessNames.isReplica(name)) {
                waitUntil(name + " is ready", () -> readStatus(name).ready());
            }
        }
    }

    ControllerStatus readStatus(String replica) throws IOException {
        return MAPPER.readValue(readMonitoring(replica, "/status"), ControllerStatus.class);
    }

    String readMonitoring(String replica, String path) throws IOException {
        ControllerConfig config = deployment.getProcess(replica).readConfig(ControllerConfig.class);
        URLConnection connection = URI.create("http://" + config.getListenAddress(Service.MONITORING) + path)
                .toURL()
                .openConnection();
        connection.setReadTimeout((int) TIMEOUT.toMillis());
        try (InputStream input = connection.getInputStream()) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    @Override
    public void close() throws IOException {
        processes.close();
        switchPorts.close();
    }
}
