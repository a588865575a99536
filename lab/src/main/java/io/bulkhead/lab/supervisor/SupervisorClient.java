package io.bulkhead.lab.supervisor;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.lab.process.JavaCommand;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.EventJson;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.transport.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Starts, instructs and stops the supervisor of a lab directory. */
public final class SupervisorClient {
    private static final List<String> JVM_OPTIONS = List.of("-Xmx2g", "-XX:+UseSerialGC", "-XX:-UsePerfData");
    private static final long POLL_INTERVAL_MS = 50;

    private final LabDirectory directory;

    public SupervisorClient(LabDirectory directory) {
        this.directory = directory;
    }

    /** Starts the lab in the background, copies its progress to {@code output}, and returns once it is ready. */
    public void startLab(SupervisorOptions options, PrintWriter output) throws IOException, InterruptedException {
        Network network = NetworkFile.readWorkload(Path.of(options.workloadDirectory(), "network.json"));
        if (SupervisorLock.findOwner(directory).isPresent()) {
            throw new IOException("a lab is already running in " + directory.root());
        } else if (directory.exists()) {
            directory.checkNetwork(network);
        } else {
            LabDirectory.checkGroups(options.isolatableGroups(), network);
            Directories.createEmpty(directory.root());
        }
        Files.deleteIfExists(FaultServer.getEndpointFile(directory));
        Files.deleteIfExists(SupervisorMain.getReadinessFile(directory));
        Path logFile = Files.createDirectories(directory.getLogDirectory()).resolve("supervisor.log");
        Files.write(logFile, new byte[0]);
        List<String> arguments = List.of(directory.root().toString(), new ObjectMapper().writeValueAsString(options));
        Process supervisor = new JavaCommand(JVM_OPTIONS, SupervisorMain.class, arguments).start(logFile);
        Thread cancellation = new Thread(supervisor::destroy);
        Runtime.getRuntime().addShutdownHook(cancellation);
        waitUntilReady(supervisor, logFile, output);
        Runtime.getRuntime().removeShutdownHook(cancellation);
    }

    /** Applies {@code action}, and returns a line that says what it did. */
    public String applyAction(Action action) throws IOException, InterruptedException {
        Path endpointFile = FaultServer.getEndpointFile(directory);
        if (SupervisorLock.findOwner(directory).isEmpty() || !Files.exists(endpointFile)) {
            throw new IOException("no lab is ready in " + directory.root() + ", or this is not its first machine");
        }
        FaultServer.Endpoint endpoint = JsonFiles.read(endpointFile, FaultServer.Endpoint.class);
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + new Address(Address.LOOPBACK, endpoint.port())))
                .header("Authorization", "Bearer " + endpoint.token())
                .POST(HttpRequest.BodyPublishers.ofString(
                        EventJson.formatAction(action).toString()))
                .build();
        HttpResponse<String> response = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .build()
                .send(request, HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != HttpURLConnection.HTTP_OK) {
            throw new IOException(response.body());
        }
        return response.body();
    }

    /** Stops every process of the lab, and keeps its files. Returns whether it was running. */
    public boolean stopLab() throws IOException, InterruptedException {
        Optional<ProcessHandle> supervisor = SupervisorLock.findOwner(directory);
        if (supervisor.isEmpty() && !directory.exists()) {
            throw new IOException("directory " + directory.root() + " holds no lab");
        }
        supervisor.ifPresent(ProcessHandle::destroy);
        // The lock ends with the process, whereas its ID lasts until init has reaped it.
        while (SupervisorLock.findOwner(directory).isPresent()) {
            Thread.sleep(POLL_INTERVAL_MS);
        }
        return supervisor.isPresent();
    }

    private void waitUntilReady(Process supervisor, Path logFile, PrintWriter output)
            throws IOException, InterruptedException {
        try (BufferedReader log = Files.newBufferedReader(logFile)) {
            boolean isReady = false;
            while (!isReady) {
                boolean hasExited = supervisor.waitFor(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
                isReady = Files.exists(SupervisorMain.getReadinessFile(directory));
                log.transferTo(output);
                output.flush();
                if (hasExited) {
                    throw new IOException("the lab did not start; its logs are in " + directory.getLogDirectory());
                }
            }
        }
    }
}
