package io.bulkhead.replay;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.Application;
import io.bulkhead.replay.wire.Completion;
import io.bulkhead.replay.wire.LeaderData;
import java.util.ArrayDeque;

/** What this replica will put in its next batch of one generation, if it leads. Thread-safe. */
final class LeaderOutbox {
    /** Keeps a batch small. The rest follows in the next. */
    private static final int MAX_COMPLETION_COUNT = 512;

    private static final int MAX_COMPLETION_BYTES = Application.MAX_LEADER_DATA_BYTES - 8 * MAX_COMPLETION_COUNT;

    private final ArrayDeque<Completion> completions = new ArrayDeque<>();
    private long committedCount;
    private long announcedCount;

    synchronized void addCompletion(Completion completion) {
        // Without a proposal, every replica searches the whole network.
        completions.add(
                completion.getSerializedSize() <= MAX_COMPLETION_BYTES
                        ? completion
                        : completion.toBuilder().clearProposal().build());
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
        int byteCount = 0;
        while (!completions.isEmpty() && data.getCompletionsCount() < MAX_COMPLETION_COUNT) {
            byteCount += completions.element().getSerializedSize();
            if (byteCount > MAX_COMPLETION_BYTES) {
                break;
            }
            data.addCompletions(completions.remove());
        }
        return data.build().toByteString();
    }
}
