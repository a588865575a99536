package io.bulkhead.adversary;

import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.allocation.ReplyReader;
import io.bulkhead.protocol.allocation.ReplyWriter;
import io.bulkhead.protocol.allocation.ReserveReader;
import io.bulkhead.protocol.allocation.ReserveWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;

/** Changes single requests and answers in the columnar batches. */
public final class BatchEdits {
    private BatchEdits() {}

    public static Commands editReserves(Commands commands, Consumer<Reserve.Builder> edit) {
        List<Reserve> edited = new ArrayList<>();
        for (Reserve reserve : ReserveReader.listReserves(commands)) {
            Reserve.Builder builder = reserve.toBuilder();
            edit.accept(builder);
            edited.add(builder.build());
        }
        return edited.isEmpty()
                ? commands
                : commands.toBuilder()
                        .setReserves(ReserveWriter.packReserves(edited))
                        .build();
    }

    /** {@code edit} gets each answer with its request ID. */
    public static Report editAnswers(Report report, ObjLongConsumer<LegAnswer.Builder> edit) {
        ReplyWriter writer = new ReplyWriter();
        visitReplies(report, (answer, requestId) -> {
            LegAnswer.Builder builder = answer.toBuilder();
            edit.accept(builder, requestId);
            writer.addReply(requestId, builder.build());
        });
        return replaceReplies(report, writer);
    }

    /** Returns {@code report} with only the replies whose request ID satisfies {@code filter}. */
    public static Report filterReplies(Report report, LongPredicate filter) {
        ReplyWriter writer = new ReplyWriter();
        visitReplies(report, (answer, requestId) -> {
            if (filter.test(requestId)) {
                writer.addReply(requestId, answer);
            }
        });
        return replaceReplies(report, writer);
    }

    public static void visitReplies(Report report, ObjLongConsumer<LegAnswer> visitor) {
        report.getRepliesList().forEach(batch -> ReplyReader.readReplies(batch, visitor));
    }

    private static Report replaceReplies(Report report, ReplyWriter writer) {
        Report.Builder builder = report.toBuilder().clearReplies();
        writer.drainTo(builder);
        return builder.build();
    }
}
