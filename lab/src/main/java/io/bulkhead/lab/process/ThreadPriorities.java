package io.bulkhead.lab.process;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Changes the niceness of single threads of a child process, on Linux. */
public final class ThreadPriorities {
    private ThreadPriorities() {}

    /** Gives the threads whose name matches the lowest priority. Threads that they start later inherit it. */
    public static void lowerThreads(ProcessHandle process, Pattern names) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("renice", "19", "-p"));
        try (DirectoryStream<Path> threads =
                Files.newDirectoryStream(Path.of("/proc", Long.toString(process.pid()), "task"))) {
            for (Path thread : threads) {
                if (names.matcher(readName(thread)).lookingAt()) {
                    command.add(thread.getFileName().toString());
                }
            }
        }
        // It fails for a thread that has ended meanwhile, and still changes the others.
        new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }

    /** Returns an empty name for a thread that has ended. */
    private static String readName(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException e) {
            return "";
        }
    }
}
