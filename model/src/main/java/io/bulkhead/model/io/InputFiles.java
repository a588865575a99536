package io.bulkhead.model.io;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Opens files that may be gzip-compressed, which the suffix {@code .gz} indicates. */
public final class InputFiles {
    private static final String GZIP_SUFFIX = ".gz";
    private static final int BUFFER_BYTES = 1 << 16;

    private InputFiles() {}

    /** Returns {@code file} if it exists, and otherwise its compressed form. */
    public static Path resolve(Path file) throws NoSuchFileException {
        if (Files.exists(file)) {
            return file;
        }
        Path compressed = Path.of(file + GZIP_SUFFIX);
        if (Files.exists(compressed)) {
            return compressed;
        }
        throw new NoSuchFileException(file.toString(), null, "no such file, with or without " + GZIP_SUFFIX);
    }

    /** Opens {@code file} or its compressed form, and returns the uncompressed bytes. */
    public static InputStream open(Path file) throws IOException {
        Path resolved = resolve(file);
        InputStream input = Files.newInputStream(resolved);
        try {
            return new BufferedInputStream(
                    isCompressed(resolved) ? new GZIPInputStream(input, BUFFER_BYTES) : input, BUFFER_BYTES);
        } catch (IOException e) {
            input.close();
            throw new IOException(resolved + ": " + e.getMessage(), e);
        }
    }

    /** Creates or truncates {@code file}, and compresses the output if its name ends in {@code .gz}. */
    public static OutputStream create(Path file) throws IOException {
        OutputStream output = Files.newOutputStream(file);
        return new BufferedOutputStream(
                isCompressed(file) ? new GZIPOutputStream(output, BUFFER_BYTES) : output, BUFFER_BYTES);
    }

    private static boolean isCompressed(Path file) {
        return file.toString().endsWith(GZIP_SUFFIX);
    }
}
