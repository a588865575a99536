package io.bulkhead.replay;

import com.google.protobuf.ByteString;
import io.bulkhead.replay.wire.Completion;
import io.bulkhead.replay.wire.LeaderData;
import java.util.ArrayDeque;

/** What this replica will put in its next batch of one generation, if it leads. Thread-safe. */
final class LeaderOutbox {
    /** Keeps a batch small. The rest follows in the next. */
    private static final int MAX_COMPLETION_COUNT = 512;

    private final ArrayDeque<Completion> completions = new ArrayDeque<>();
    private long committedCount;
    private long announcedCount;

    synchronized void addCompletion(Completion completion) {
        completions.add(completion);
    }

    synchronized void setCommittedCount(long count) {
        committedCount = count;
    }

    synchronized boolean hasCompletions() {
        return !completions.isEmpty();
    }

    synchronized boolean hasUnannouncedCommits() {
        return announcedCount != committedCount;
    }

    synchronized ByteString takeData(boolean omitsStep) {
        announcedCount = committedCount;
        LeaderData.Builder data =
                LeaderData.newBuilder().setCommittedCount(committedCount).setOmitsStep(omitsStep);
        while (!completions.isEmpty() && data.getCompletionsCount() < MAX_COMPLETION_COUNT) {
            data.addCompletions(completions.remove());
        }
        return data.build().toByteString();
    }
}
