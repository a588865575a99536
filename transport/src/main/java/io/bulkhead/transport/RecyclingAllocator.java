package io.bulkhead.transport;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.internal.PlatformDependent;
import java.util.Arrays;

/**
 * Hands each I/O thread the same few direct buffers again and again. A read or write of a small message takes two or
 * three buffers and returns them at once, and Netty's allocator took about a tenth of a domain's I/O time for that.
 * Buffers that are large or held for long come from that allocator.
 */
final class RecyclingAllocator extends AbstractByteBufAllocator {
    /** Netty's default on a JDK that denies it {@code sun.misc.Unsafe}. */
    static final ByteBufAllocator INSTANCE =
            PlatformDependent.hasUnsafe() ? new RecyclingAllocator() : ByteBufAllocator.DEFAULT;

    /** Netty's largest read. */
    private static final int BUFFER_BYTES = 64 << 10;

    private static final int BUFFERS_PER_THREAD = 6;

    private static final class Buffer extends UnpooledUnsafeDirectByteBuf {
        Buffer(ByteBufAllocator allocator) {
            super(allocator, BUFFER_BYTES, Integer.MAX_VALUE);
            release();
        }

        ByteBuf reuse() {
            resetRefCnt();
            return clear().capacity(BUFFER_BYTES);
        }

        @Override
        protected void deallocate() {
            // The memory stays for the next use.
        }
    }

    private final FastThreadLocal<Buffer[]> buffers = new FastThreadLocal<>() {
        @Override
        protected Buffer[] initialValue() {
            Buffer[] created = new Buffer[BUFFERS_PER_THREAD];
            Arrays.setAll(created, index -> new Buffer(RecyclingAllocator.this));
            return created;
        }
    };

    private RecyclingAllocator() {
        super(true);
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        if (initialCapacity <= BUFFER_BYTES && maxCapacity == Integer.MAX_VALUE) {
            for (Buffer buffer : buffers.get()) {
                if (buffer.refCnt() == 0) {
                    return buffer.reuse();
                }
            }
        }
        return ByteBufAllocator.DEFAULT.directBuffer(initialCapacity, maxCapacity);
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        return ByteBufAllocator.DEFAULT.heapBuffer(initialCapacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
        return true;
    }
}
