package io.bulkhead.lab.process;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A process that reads process IDs from standard input, and kills those processes when the input ends. The kernel
 * closes the pipe however the lab exits, so even SIGKILL leaves nothing behind. A child that watched its own standard
 * input could not do this while it is paused.
 */
public final class Watchdog {
    private Watchdog() {}

    public static void main(String[] arguments) throws IOException {
        // A handle includes the start time, so it cannot kill a later process that reuses the ID.
        Queue<ProcessHandle> processes = new ConcurrentLinkedQueue<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> processes.forEach(ProcessHandle::destroyForcibly)));
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.US_ASCII));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            ProcessHandle.of(Long.parseLong(line)).ifPresent(processes::add);
        }
    }
}
