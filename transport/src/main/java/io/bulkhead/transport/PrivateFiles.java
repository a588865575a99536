package io.bulkhead.transport;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.stream.Stream;

/** Writes files that only their owner can read. */
public final class PrivateFiles {
    private PrivateFiles() {}

    public static void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            syncPath(parent);
        }
    }

    /** Replaces {@code file} durably, and atomically since a running process may read it. */
    public static void write(Path file, byte[] content) throws IOException {
        Path directory = file.toAbsolutePath().getParent();
        if (directory == null) {
            throw new IOException(file + " is not a file name");
        }
        createDirectories(directory);
        // A temporary file has mode 0600 from the start.
        Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
        Files.write(temporaryFile, content);
        if (Files.getPosixFilePermissions(directory).equals(PosixFilePermissions.fromString("rwx------"))) {
            inheritOwner(temporaryFile);
        }
        syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        syncPath(directory);
    }

    /** Gives each of the superuser's files in {@code root} to the owner of its directory, whose process could not read it. */
    public static void inheritOwner(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root.toRealPath())) {
            for (Path path : paths.toList()) {
                FileOwnerAttributeView view =
                        Files.getFileAttributeView(path, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS);
                UserPrincipal owner = Files.getOwner(path.resolveSibling(""));
                if (view.getOwner().getName().equals("root") && !view.getOwner().equals(owner)) {
                    view.setOwner(owner);
                }
            }
        }
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
