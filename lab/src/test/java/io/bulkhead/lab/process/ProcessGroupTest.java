package io.bulkhead.lab.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ProcessGroupTest {
    @TempDir
    private Path directory;

    @Test
    void closeStopsAPausedProcess() throws Exception {
        ProcessHandle child;
        try (ProcessGroup group = new ProcessGroup(directory)) {
            child = group.launch("idle", List.of(), IdleMain.class, List.of());
            group.sendSignal(ProcessGroup.Signal.STOP, List.of("idle"));
        }

        assertThat(child.isAlive()).isFalse();
    }

    @Test
    void pausedProcessEndsWhenItsOwnerIsKilled() throws Exception {
        Path log = directory.resolve("owner.log");
        Process owner = new JavaCommand(List.of(), OwnerMain.class, List.of(directory.toString())).start(log);
        while (!Files.readString(log).contains("ready")) {
            Thread.sleep(20);
        }
        List<ProcessHandle> children = owner.children().toList();
        assertThat(children).hasSize(2);

        owner.destroyForcibly();

        // The command of a process that has exited is unknown, even before init reaps it.
        while (children.stream().anyMatch(child -> child.info().command().isPresent())) {
            Thread.sleep(20);
        }
    }

    @Test
    void reportsOnlyExitsThatItDidNotCause() throws Exception {
        try (ProcessGroup group = new ProcessGroup(directory)) {
            group.launch("killed", List.of(), IdleMain.class, List.of());
            group.kill(List.of("killed")).get(0).waitFor();
            group.checkAlive();

            group.launch("broken", List.of("-XX:NoSuchOption"), IdleMain.class, List.of());
            while (group.getRunningProcesses().containsKey("broken")) {
                Thread.sleep(20);
            }

            assertThatIOException()
                    .isThrownBy(group::checkAlive)
                    .withMessageContainingAll("broken exited with status 1", "NoSuchOption");
        }
    }

    public static final class IdleMain {
        private IdleMain() {}

        public static void main(String[] arguments) throws InterruptedException {
            Thread.currentThread().join();
        }
    }

    public static final class OwnerMain {
        private OwnerMain() {}

        public static void main(String[] arguments) throws IOException, InterruptedException {
            try (ProcessGroup group = new ProcessGroup(Path.of(arguments[0]))) {
                group.launch("idle", List.of(), IdleMain.class, List.of());
                group.sendSignal(ProcessGroup.Signal.STOP, List.of("idle"));
                System.out.println("ready");
                Thread.currentThread().join();
            }
        }
    }
}
