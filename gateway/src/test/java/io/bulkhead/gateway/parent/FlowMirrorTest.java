package io.bulkhead.gateway.parent;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.FlowFeed;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.SequenceGaps;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
                .containsExactly(0L, 5L, 100L, 101L);
    }

    /** The lost log had moved "modified" to sequence 3, so a copy that was interrupted at ID 2 lacks it. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void copyThatResumesWithOnlyItsIdMissesNoFlowOfOldDisks() {
        FlowRecord modified = createRecord("modified", 1);
        FlowMirror mirror = new FlowMirror();
        mirror.applyFeed(FlowFeed.newBuilder()
                .addFlows(modified)
                .addFlows(createRecord("unchanged", 2))
                .setSequence(100)
                .setGaps(SequenceGaps.newBuilder()
                        .addGaps(SequenceGaps.Gap.newBuilder().setStart(2).setEnd(100)))
                .build());

        assertThat(mirror.listChanges(mirror.canResume(2) ? 2 : 0, 10)).contains(modified);
    }

    private static FlowRecord createRecord(String id, long sequence) {
        return FlowRecord.newBuilder()
                .setSpec(FlowSpec.newBuilder().setId(id))
                .setState(FlowState.REFUSED)
                .setSequence(sequence)
                .build();
    }
}
