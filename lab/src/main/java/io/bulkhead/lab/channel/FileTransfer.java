package io.bulkhead.lab.channel;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** Copies files between machines, as the ZIP output of a command. */
public final class FileTransfer {
    private FileTransfer() {}

    public static CommandServer.Reply createReply(List<Path> files) {
        return output -> {
            ZipOutputStream archive = new ZipOutputStream(output);
            archive.setLevel(Deflater.BEST_SPEED);
            for (Path file : files) {
                archive.putNextEntry(new ZipEntry(String.valueOf(file.getFileName())));
                Files.copy(file, archive);
            }
            archive.close();
        };
    }

    /** Returns a reader that saves the files in {@code directory}, and returns their number. */
    public static CommandClient.ReplyReader<Integer> createReader(Path directory) {
        return input -> {
            Files.createDirectories(directory);
            ZipInputStream archive = new ZipInputStream(input);
            int fileCount = 0;
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                // The source is this very file if two machines share a file system.
                Path temporaryFile = directory.resolve(UUID.randomUUID() + ".tmp");
                Files.copy(archive, temporaryFile);
                Path name = Path.of(entry.getName()).getFileName();
                Files.move(temporaryFile, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
                fileCount++;
            }
            return fileCount;
        };
    }
}
