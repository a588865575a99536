package io.bulkhead.controller.parent.access;

import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.StoredReply;
import io.bulkhead.protocol.SubmitReply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Encodes a reply for the store. An accepted change takes one byte if its revision is near that of the change before. */
final class ReplyCodec {
    private ReplyCodec() {}

    static StoredReply.Builder encodeReply(LeaderMessage reply) {
        StoredReply.Builder stored = StoredReply.newBuilder();
        if (reply.getSubmitReply().getOutcomesCount() == 0) {
            return stored.setReply(reply.toByteString());
        }
        Map<Outcome, Integer> rejectionIndexes = new LinkedHashMap<>();
        long revision = 0;
        for (Outcome outcome : reply.getSubmitReply().getOutcomesList()) {
            if (outcome.getCode() == Outcome.Code.ACCEPTED) {
                stored.addOutcomeCodes(2 * (outcome.getRevision() - revision));
                revision = outcome.getRevision();
            } else {
                stored.addOutcomeCodes(
                        2L * rejectionIndexes.computeIfAbsent(outcome, unused -> rejectionIndexes.size()) + 1);
            }
        }
        return stored.setRejections(RejectionCodec.encodeRejections(rejectionIndexes.keySet()));
    }

    static LeaderMessage decodeReply(StoredReply stored) {
        LeaderMessage message = AccessTable.REPLIES.parseValue(LeaderMessage.parser(), stored.getReply());
        if (stored.getOutcomeCodesCount() == 0) {
            return message;
        }
        List<Outcome> rejections = message.hasSubmitReply()
                ? message.getSubmitReply().getOutcomesList()
                : RejectionCodec.decodeRejections(stored.getRejections());
        SubmitReply.Builder reply = SubmitReply.newBuilder();
        long revision = 0;
        for (long code : stored.getOutcomeCodesList()) {
            if (code % 2 == 0) {
                revision += code / 2;
                reply.addOutcomes(Outcome.newBuilder().setRevision(revision));
            } else {
                reply.addOutcomes(rejections.get((int) (code / 2)));
            }
        }
        return LeaderMessage.newBuilder().setSubmitReply(reply).build();
    }
}
