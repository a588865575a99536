package io.bulkhead.lab.clock;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The first machine's clock minus this one's, in a memory-mapped file that all processes of this machine share. */
public final class OffsetFile {
    private static final VarHandle LONGS = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final ByteBuffer content;

    public OffsetFile(Path file) throws IOException {
        try (FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            content = channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
        }
    }

    public long getOffsetNs() {
        return (long) LONGS.getVolatile(content, 0);
    }

    void setOffsetNs(long offsetNs) {
        LONGS.setVolatile(content, 0, offsetNs);
    }
}
