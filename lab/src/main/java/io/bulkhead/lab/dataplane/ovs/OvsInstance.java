package io.bulkhead.lab.dataplane.ovs;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * One {@code ovsdb-server} and one {@code ovs-vswitchd}, with a directory and a network namespace of their own. Two
 * userspace datapaths cannot share a namespace.
 */
final class OvsInstance implements AutoCloseable {
    /** The kernel kills a daemon when the thread that started it ends, so that thread lives as long as the JVM. */
    private static final Executor PARENT_THREAD =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("ovs-parent", true));

    private static final int COMMAND_TIMEOUT_SECONDS = 120;

    /**
     * A port's only queue is its socket's buffer, for which Open vSwitch has no setting. The kernel's default holds about
     * 270 packets, and overflows while the daemon's one thread handles a reroute.
     */
    private static final int PORT_BUFFER_BYTES = 8 << 20;

    /** All ports send through one socket, which is charged for every queued frame. If it is full, all of them drop. */
    private static final int SEND_BUFFER_BYTES = 512 << 20;

    private final Path directory;
    private final NetworkNamespace namespace;
    private final int niceness;

    /** Shortens socket paths, which are limited to 107 bytes. */
    private final int directoryDescriptor;

    private final Process database;
    private Process switchDaemon;
    private long configuredPid;

    OvsInstance(Path directory, NetworkNamespace namespace, int niceness) throws IOException {
        this.niceness = niceness;
        this.directory = Files.createDirectories(directory).toAbsolutePath();
        this.namespace = namespace;
        Path databaseFile = this.directory.resolve("conf.db");
        Command.run(List.of("ovsdb-tool", "create", databaseFile.toString()));
        directoryDescriptor = Libc.openPath(directory);
        database = startDaemon("ovsdb-server", databaseFile.toString(), "--remote=punix:" + getSocket("db.sock"));
        switchDaemon = startDaemon("ovs-vswitchd", getDatabaseAddress());
    }

    /** Runs {@code ovs-vsctl} commands as one transaction, and waits until {@code ovs-vswitchd} has applied it. */
    void configure(List<List<String>> commands) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "ovs-vsctl", "--db=" + getDatabaseAddress(), "--retry", "--timeout=" + COMMAND_TIMEOUT_SECONDS));
        for (List<String> command : commands) {
            arguments.add("--");
            arguments.addAll(command);
        }
        Command.run(arguments);
        PacketSocket.enlargeBuffers(switchDaemon, PORT_BUFFER_BYTES, SEND_BUFFER_BYTES);
        if (configuredPid != switchDaemon.pid()) {
            configuredPid = switchDaemon.pid();
            // As in docs/switches.md. The database cannot store it.
            Command.run(List.of(
                    "ovs-appctl",
                    "--target=" + getSocket("ovs-vswitchd." + configuredPid + ".ctl"),
                    "upcall/disable-megaflows"));
        }
    }

    /** Returns the Unix socket on which a bridge accepts OpenFlow connections. */
    Path getManagementSocket(String bridge) {
        return getSocket(bridge + ".mgmt");
    }

    /** Kills {@code ovs-vswitchd} and starts it again. Its bridges return with empty tables. */
    void restartSwitchDaemon() throws IOException {
        killProcess(switchDaemon);
        switchDaemon = startDaemon("ovs-vswitchd", getDatabaseAddress());
        // An unchanged database would not make ovs-vsctl wait for the new daemon.
        configure(List.of(List.of("set", "Open_vSwitch", ".", "external_ids:pid=" + switchDaemon.pid())));
    }

    @Override
    public void close() {
        killProcess(switchDaemon);
        killProcess(database);
        Libc.close(directoryDescriptor);
    }

    private String getDatabaseAddress() {
        return "unix:" + getSocket("db.sock");
    }

    private Path getSocket(String name) {
        return Libc.getDescriptorPath(directoryDescriptor).resolve(name);
    }

    private Process startDaemon(String program, String... arguments) throws IOException {
        List<String> command = namespace.wrapCommand(
                "nice", "-n", Integer.toString(niceness), "setpriv", "--pdeathsig=KILL", program, "-vsyslog:off");
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        Redirect.appendTo(directory.resolve(program + ".log").toFile()));
        builder.environment().put("OVS_RUNDIR", directory.toString());
        try {
            return CompletableFuture.supplyAsync(() -> startProcess(builder), PARENT_THREAD)
                    .join();
        } catch (CompletionException e) {
            throw new IOException("cannot start " + program + ": " + e.getMessage(), e);
        }
    }

    private static Process startProcess(ProcessBuilder builder) {
        try {
            return builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void killProcess(Process process) {
        process.destroyForcibly().onExit().join();
    }
}
