package io.bulkhead.lab.supervisor;

import io.bulkhead.lab.cluster.LabDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/** A file with the ID of the process that runs a lab. The ID is valid only while that process holds the lock. */
public final class SupervisorLock implements AutoCloseable {
    private final FileChannel channel;

    /** Claims {@code directory} for this process. */
    public SupervisorLock(LabDirectory directory) throws IOException {
        Path file = getFile(directory);
        Files.createDirectories(file.getParent());
        channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IOException("a lab is already running in " + directory.root());
        }
        String processId = Long.toString(ProcessHandle.current().pid());
        channel.truncate(0).write(ByteBuffer.wrap(processId.getBytes(StandardCharsets.US_ASCII)));
    }

    static Optional<ProcessHandle> findOwner(LabDirectory directory) throws IOException {
        Path file = getFile(directory);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        try (FileChannel probe = FileChannel.open(file, StandardOpenOption.WRITE)) {
            return probe.tryLock() == null
                    ? ProcessHandle.of(Long.parseLong(Files.readString(file)))
                    : Optional.empty();
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static Path getFile(LabDirectory directory) {
        return directory.getLabFile("supervisor.pid");
    }
}
