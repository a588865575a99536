package io.bulkhead.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RecyclingAllocatorTest {
    private final ByteBufAllocator allocator = RecyclingAllocator.INSTANCE;

    @Test
    void neverSharesABufferThatIsInUse() {
        List<ByteBuf> slices = new ArrayList<>();
        for (int value = 0; value < 20; value++) {
            ByteBuf buffer = allocator.ioBuffer(Integer.BYTES).writeInt(value);
            slices.add(buffer.retainedSlice());
            buffer.release();
        }

        assertThat(slices)
                .extracting(slice -> slice.getInt(0))
                .isEqualTo(IntStream.range(0, 20).boxed().toList());
        slices.forEach(ByteBuf::release);
    }

    @Test
    void returnsAnEmptyBufferOfOrdinarySizeAfterOneHasGrown() {
        allocator.ioBuffer(1).writeZero(1 << 20).release();

        ByteBuf buffer = allocator.ioBuffer(1);

        assertThat(buffer.readableBytes()).isZero();
        assertThat(buffer.capacity()).isLessThan(1 << 20);
        buffer.release();
    }
}
