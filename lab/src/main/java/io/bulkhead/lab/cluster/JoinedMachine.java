package io.bulkhead.lab.cluster;

import io.bulkhead.lab.Progress;
import io.bulkhead.lab.channel.CommandServer;
import io.bulkhead.lab.clock.ClockFollower;
import io.bulkhead.lab.clock.ClockLog;
import io.bulkhead.lab.process.ResourceMonitor;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.util.Set;

/** Runs the share of a machine other than the first, and executes the first machine's commands on it. */
public final class JoinedMachine implements AutoCloseable {
    private final LabDirectory directory;
    private final Layout layout;
    private final String machine;
    private final Progress progress;
    private final Share share;
    private final CommandServer<ShareCommand> server;

    public JoinedMachine(LabDirectory directory, String machine, Progress progress) throws IOException {
        this.directory = directory;
        this.progress = progress;
        this.machine = machine;
        layout = directory.readLayout();
        server = new CommandServer<>(
                layout.getMachine(machine), layout.token(), ShareCommand.class, this::executeCommand);
        share = new Share(directory, layout, machine, directory.getLogDirectory(), Set.of(), HeapPolicy.COLLECT_LATE);
    }

    public void startControllers() throws IOException {
        share.startControllers(progress);
    }

    /** Starts the switches once the first machine's clock is known, and returns when that machine ends its run. */
    public void serveCommands() throws IOException, InterruptedException {
        ResourceMonitor monitor =
                share.startResourceMonitor(share.getLogDirectory().resolve("resources.jsonl"));
        ClockFollower clock = new ClockFollower(
                layout.machines().get(0),
                directory.getSwitchState().getClockOffsetFile(machine),
                ClockLog.inDirectory(share.getLogDirectory()));
        try (monitor;
                clock) {
            Network network = directory.readNetwork();
            progress.report("waiting for the clock of " + layout.getFirstMachine());
            clock.awaitSynchronization();
            share.startSwitchHosts(network);
            server.serveCommands();
        }
    }

    @Override
    public void close() throws IOException {
        try (share) {
            server.close();
        }
    }

    private CommandServer.Reply executeCommand(ShareCommand command) throws IOException, InterruptedException {
        if (command instanceof ShareCommand.SendLogs) {
            share.getProcesses().getClassArchive().saveRecordings(progress);
        }
        CommandServer.Reply reply = share.executeCommand(command);
        if (command instanceof ShareCommand.Stop) {
            server.close();
        }
        return reply;
    }
}
