package io.bulkhead.lab.process;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Operations on directory trees. Symbolic links are not followed. */
public final class Directories {
    private Directories() {}

    /** Copies {@code source} to {@code target}, which must not exist. */
    public static void copyTree(Path source, Path target) throws IOException {
        for (Path path : listTree(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
    }

    /** Deletes {@code root} and its contents, if it exists. */
    public static void deleteTree(Path root) throws IOException {
        if (Files.exists(root)) {
            for (Path path :
                    listTree(root).stream().sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }

    /** Creates {@code directory}, or accepts an existing one that is empty. */
    public static void createEmpty(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(Files.createDirectories(directory))) {
            if (entries.findAny().isPresent()) {
                throw new IOException("directory " + directory + " is not empty");
            }
        }
    }

    /** Returns the total size of the files under {@code root}, which running processes may be changing. */
    static long measureBytes(Path root) throws IOException {
        AtomicLong byteCount = new AtomicLong();
        Files.walkFileTree(root, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                byteCount.addAndGet(attributes.size());
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                if (failure instanceof NoSuchFileException) {
                    return FileVisitResult.CONTINUE;
                }
                throw failure;
            }
        });
        return byteCount.get();
    }

    private static List<Path> listTree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.toList();
        }
    }
}
