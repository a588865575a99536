package io.bulkhead.lab.dataplane.ovs;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/** Pairs of {@code socat} processes on two Linux hosts. Each sender gets numbered lines at a steady rate. */
final class HostPrograms implements AutoCloseable {
    private static final long LINE_INTERVAL_NS = 10_000_000;

    /** Three lines exceed one TCP segment, so that full-size packets cross the labelled links. */
    private static final int LINE_LENGTH = 500;

    private static final Pattern LISTENING_MESSAGE = Pattern.compile("listening on|starting data transfer loop");

    /** A sender that has stalled catches up by at most this much, which its flow's meter must pass at once. */
    private static final long MAX_BACKLOG_NS = 20_000_000;

    record Pace(int lineLength, int linesPerWrite, long lineIntervalNs) {}

    private final OvsNetwork network;
    private final Path directory;
    private final List<Process> processes = new ArrayList<>();
    private final List<RepeatingTask> writers = new ArrayList<>();

    HostPrograms(OvsNetwork network, Path directory) {
        this.network = network;
        this.directory = directory;
    }

    /** The addresses are those of {@code socat}. It returns once the receiver listens. */
    Stream startStream(String source, String sendAddress, String destination, String receiveAddress, int linesPerWrite)
            throws IOException {
        return startStream(
                source,
                sendAddress,
                destination,
                receiveAddress,
                new Pace(LINE_LENGTH, linesPerWrite, LINE_INTERVAL_NS));
    }

    Stream startStream(String source, String sendAddress, String destination, String receiveAddress, Pace pace)
            throws IOException {
        Path receivedFile = Files.createTempFile(directory, "received", ".txt");
        Path logFile = Files.createTempFile(directory, "receiver", ".log");
        Process receiver = new ProcessBuilder(
                        network.wrapHostCommand(destination, "socat", "-d", "-d", "-u", receiveAddress, "STDOUT"))
                .redirectOutput(receivedFile.toFile())
                .redirectError(logFile.toFile())
                .start();
        processes.add(receiver);
        waitUntilListening(receiver, logFile);
        String blockSize = "-b" + pace.lineLength * pace.linesPerWrite;
        Process sender = new ProcessBuilder(
                        network.wrapHostCommand(source, "socat", blockSize, "-u", "STDIN", sendAddress))
                .redirectError(Redirect.INHERIT)
                .start();
        processes.add(sender);
        Stream stream = new Stream(sender.getOutputStream(), receivedFile, pace);
        writers.add(RepeatingTask.start("writer", stream::writeLines));
        return stream;
    }

    @Override
    public void close() {
        processes.forEach(process -> process.toHandle().destroyForcibly());
        writers.forEach(RepeatingTask::stop);
    }

    private static void waitUntilListening(Process receiver, Path logFile) throws IOException {
        while (!LISTENING_MESSAGE.matcher(Files.readString(logFile)).find()) {
            if (!receiver.isAlive()) {
                throw new IOException("socat exited before it listened: " + Files.readString(logFile));
            }
            LockSupport.parkNanos(LINE_INTERVAL_NS);
        }
    }

    static final class Stream {
        private final OutputStream input;
        private final Path receivedFile;
        private final Pace pace;
        private volatile int sentCount;
        private long nextWriteNs = System.nanoTime();

        private Stream(OutputStream input, Path receivedFile, Pace pace) {
            this.pace = pace;
            this.input = input;
            this.receivedFile = receivedFile;
        }

        int getSentCount() {
            return sentCount;
        }

        /** Returns the numbers of the lines that have arrived, in their order of arrival. */
        List<Integer> readReceivedNumbers() throws IOException {
            // readAllLines would split a line that the receiver completes during the read.
            return Files.readString(receivedFile)
                    .lines()
                    .filter(line -> line.endsWith("."))
                    .map(line -> Integer.parseInt(line, 0, pace.lineLength - 2, 10))
                    .toList();
        }

        private void writeLines() throws IOException {
            int number = sentCount;
            for (int index = 0; index < pace.linesPerWrite; index++) {
                input.write(("%0" + (pace.lineLength - 2) + "d.\n")
                        .formatted(number++)
                        .getBytes(US_ASCII));
            }
            input.flush();
            sentCount = number;
            nextWriteNs = Math.max(nextWriteNs, System.nanoTime() - MAX_BACKLOG_NS)
                    + pace.linesPerWrite * pace.lineIntervalNs;
            LockSupport.parkNanos(nextWriteNs - System.nanoTime());
        }
    }
}
