package io.bulkhead.lab.process;

import io.bulkhead.lab.dataplane.ProcessLauncher;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The named child processes of one lab. None outlives this JVM. Thread-safe. */
public final class ProcessGroup implements ProcessLauncher, AutoCloseable {
    /** With fewer cores, a switch thread that gets an equal share falls seconds behind its packets. */
    private static final int MIN_LARGE_CORE_COUNT = 8;

    private static final List<String> WATCHDOG_OPTIONS =
            List.of("-Xmx16m", "-XX:+UseSerialGC", "-Xint", "-XX:-UsePerfData");
    private static final int QUOTED_LOG_LINE_COUNT = 15;

    public enum Signal {
        STOP,
        CONT
    }

    private final Path logDirectory;
    private final ClassArchive classArchive;
    private final Process watchdog;
    private final Thread shutdownHook = new Thread(this::killAll, "lab-shutdown");

    /** The processes that are expected to be alive: {@link #kill} removes its targets. */
    private final Map<String, Process> processes = new LinkedHashMap<>();

    private boolean isClosed;

    public ProcessGroup(Path logDirectory) throws IOException {
        this.logDirectory = Files.createDirectories(logDirectory);
        classArchive = new ClassArchive(logDirectory);
        watchdog = new JavaCommand(WATCHDOG_OPTIONS, Watchdog.class, List.of())
                .createProcessBuilder()
                .redirectErrorStream(true)
                .redirectOutput(Redirect.DISCARD)
                .start();
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    public ClassArchive getClassArchive() {
        return classArchive;
    }

    @Override
    public ProcessHandle launch(String name, List<String> jvmOptions, Class<?> mainClass, List<String> arguments)
            throws IOException {
        return launch(name, new JavaCommand(jvmOptions, mainClass, arguments));
    }

    /** Starts a process. Its output is appended to {@code name}.log, so a restart continues the same log. */
    public synchronized ProcessHandle launch(String name, JavaCommand command) throws IOException {
        if (isClosed) {
            throw new IOException("cannot start " + name + ": the lab is stopping");
        }
        Process process = classArchive.addOptions(name, command).start(getLogFile(name), getNiceness(name));
        processes.put(name, process);
        watchdog.getOutputStream().write((process.pid() + "\n").getBytes(StandardCharsets.US_ASCII));
        watchdog.getOutputStream().flush();
        return process.toHandle();
    }

    /** In a deployment each process has cores of its own. On a small machine all yield to the switches, which stand for hardware. */
    private static int getNiceness(String name) {
        return Runtime.getRuntime().availableProcessors() < MIN_LARGE_CORE_COUNT && !name.startsWith("switch-host-")
                ? 10
                : 0;
    }

    /** Sends SIGKILL, and returns the processes, which may take a moment to release their ports and files. */
    public synchronized List<Process> kill(Collection<String> names) {
        List<Process> killed =
                names.stream().map(processes::remove).filter(Objects::nonNull).toList();
        killed.forEach(process -> process.toHandle().destroyForcibly());
        return killed;
    }

    /** Signals the named processes that are running. The JDK can send only SIGTERM and SIGKILL, hence the shell. */
    public void sendSignal(Signal signal, Collection<String> names) throws IOException, InterruptedException {
        List<String> processIds = getRunningProcesses().entrySet().stream()
                .filter(entry -> names.contains(entry.getKey()))
                .map(entry -> Long.toString(entry.getValue().pid()))
                .toList();
        if (processIds.isEmpty()) {
            return;
        }
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal.name()));
        command.addAll(processIds);
        Process shell = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(shell.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (shell.waitFor() != 0) {
            throw new IOException("cannot send SIG" + signal + " to " + names + ": " + output.strip());
        }
    }

    public synchronized Map<String, ProcessHandle> getRunningProcesses() {
        Map<String, ProcessHandle> running = new LinkedHashMap<>();
        processes.forEach((name, process) -> {
            if (process.isAlive()) {
                running.put(name, process.toHandle());
            }
        });
        return running;
    }

    /** Throws if a process has exited without {@link #kill}. The message quotes the end of its log. */
    public synchronized void checkAlive() throws IOException {
        for (Map.Entry<String, Process> entry : processes.entrySet()) {
            if (!entry.getValue().isAlive()) {
                Path logFile = getLogFile(entry.getKey());
                throw new IOException(entry.getKey() + " exited with status "
                        + entry.getValue().exitValue() + "; " + logFile + " ends with:\n" + readLogTail(logFile));
            }
        }
    }

    public static String readLogTail(Path logFile) throws IOException {
        List<String> lines = new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8)
                .lines()
                .toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - QUOTED_LOG_LINE_COUNT), lines.size()));
    }

    /** Kills every process, and waits until all have exited. */
    @Override
    public void close() {
        killAll();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException shutdownInProgress) {
            // The hook is running or has run.
        }
    }

    private synchronized void killAll() {
        isClosed = true;
        // onExit waits for a process ID, which another process may have got after an earlier exit.
        kill(List.copyOf(processes.keySet())).stream()
                .filter(Process::isAlive)
                .forEach(process -> process.onExit().join());
        watchdog.destroyForcibly().onExit().join();
    }

    private Path getLogFile(String name) {
        return logDirectory.resolve(name + ".log");
    }
}
