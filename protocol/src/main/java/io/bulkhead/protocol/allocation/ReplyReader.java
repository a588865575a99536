package io.bulkhead.protocol.allocation;

import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.ReplyBatch;
import java.util.function.ObjLongConsumer;

/** Reads an untrusted {@link ReplyBatch}. */
public final class ReplyReader {
    /** The parent checks an answer for each of its requests, so this bounds the work that one byte of a child can cause. */
    static final int MAX_ANSWER_USE_COUNT = 32;

    private ReplyReader() {}

    /** Passes on each answer with its request ID. If {@code batch} is malformed, it passes on none and returns false. */
    public static boolean readReplies(ReplyBatch batch, ObjLongConsumer<LegAnswer> consumer) {
        if (!isWellFormed(batch)) {
            return false;
        }
        long requestId = 0;
        for (int index = 0; index < batch.getAnswerIndexesCount(); index++) {
            requestId += batch.getRequestIdDeltas(index);
            consumer.accept(batch.getAnswers(batch.getAnswerIndexes(index)), requestId);
        }
        return true;
    }

    private static boolean isWellFormed(ReplyBatch batch) {
        int[] useCounts = new int[batch.getAnswersCount()];
        for (int index = 0; index < batch.getAnswerIndexesCount(); index++) {
            int answerIndex = batch.getAnswerIndexes(index);
            if (answerIndex < 0 || answerIndex >= useCounts.length || ++useCounts[answerIndex] > MAX_ANSWER_USE_COUNT) {
                return false;
            }
        }
        return batch.getRequestIdDeltasCount() == batch.getAnswerIndexesCount();
    }
}
