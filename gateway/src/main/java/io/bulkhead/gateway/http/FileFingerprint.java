package io.bulkhead.gateway.http;

import com.google.common.hash.Hashing;
import io.bulkhead.transport.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Tells the latest version of a file from an earlier one that has taken its path. A copy has another status change time.
 * A file system snapshot preserves that too, so the file's hash is kept in shared memory, which outlasts a restart of
 * the process, but no reboot.
 */
final class FileFingerprint {
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");

    private final Path file;
    private final Path changeTimeFile;
    private final Path hashFile;

    FileFingerprint(Path file, Path changeTimeFile) {
        this.file = file;
        this.changeTimeFile = changeTimeFile;
        String path = file.toAbsolutePath().normalize().toString();
        hashFile = SHARED_MEMORY.resolve("bulkhead-" + Hashing.sha256().hashString(path, StandardCharsets.UTF_8));
    }

    /** Returns whether {@link #save} has run for this path since the host's boot. */
    boolean hasSavedHash() {
        return Files.isReadable(hashFile);
    }

    /** @param requiresHash false for a file of release 0.5.0, which saved no hash */
    boolean matchesFile(boolean requiresHash) throws IOException {
        return Files.exists(changeTimeFile)
                && Arrays.equals(Files.readAllBytes(changeTimeFile), readChangeTime())
                && (hasSavedHash() ? Arrays.equals(Files.readAllBytes(hashFile), computeHash()) : !requiresHash);
    }

    void save() throws IOException {
        // An earlier hash must not outlast a failure of the next writes.
        hashFile.toFile().delete();
        PrivateFiles.write(changeTimeFile, readChangeTime());
        if (Files.isWritable(SHARED_MEMORY) && !Files.exists(hashFile)) {
            PrivateFiles.write(hashFile, computeHash());
        }
    }

    private byte[] readChangeTime() throws IOException {
        return Files.getAttribute(file, "unix:ctime").toString().getBytes(StandardCharsets.UTF_8);
    }

    private byte[] computeHash() throws IOException {
        return Hashing.sha256().hashBytes(Files.readAllBytes(file)).asBytes();
    }
}
