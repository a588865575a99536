package io.bulkhead.gateway.parent;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.protocol.FlowFeed;
import io.bulkhead.protocol.SequenceGaps;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FlowMirrorTest {
    @Test
    void readerCannotResumeFromAnEventOfALostLog() {
        FlowMirror mirror = new FlowMirror();
        mirror.applyFeed(FlowFeed.newBuilder()
                .setSequence(100)
                .setGaps(SequenceGaps.newBuilder()
                        .addGaps(SequenceGaps.Gap.newBuilder().setStart(5).setEnd(100)))
                .build());
        mirror.applyFeed(FlowFeed.newBuilder().setSequence(101).build());

        assertThat(LongStream.of(0, 5, 6, 99, 100, 101, 102).filter(mirror::canResume))
                .containsExactly(5L, 100L, 101L);
    }
}
