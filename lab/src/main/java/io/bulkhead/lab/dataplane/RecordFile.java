package io.bulkhead.lab.dataplane;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;

/** Appends records to a file in the background, so that a slow disk never stalls forwarding. For one thread. */
final class RecordFile {
    private static final int BLOCK_LENGTH = 128 * 1024;

    private final Path file;
    private final ByteBuf block = Unpooled.buffer(2 * BLOCK_LENGTH);

    /** Each write depends on the one before, which orders them and carries a failure forward. */
    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

    RecordFile(Path file) {
        this.file = file;
    }

    /** Returns the buffer to which the caller writes one whole record. */
    ByteBuf startRecord() {
        if (block.readableBytes() >= BLOCK_LENGTH) {
            writeBlock();
        }
        return block;
    }

    /** The result completes when the file has every record so far. */
    CompletableFuture<Void> flush() {
        writeBlock();
        return lastWrite;
    }

    private void writeBlock() {
        byte[] bytes = ByteBufUtil.getBytes(block);
        block.clear();
        lastWrite = lastWrite.thenRunAsync(() -> {
            try {
                Files.write(file, bytes, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
