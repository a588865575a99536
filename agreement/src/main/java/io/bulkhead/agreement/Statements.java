package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Batch;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Statement.Kind;

/** Builds the statements that replicas sign, and the digests that they contain. */
public final class Statements {
    private Statements() {}

    public static Statement createVote(long generation, Batch batch) {
        return newBuilder(Kind.VOTE, generation, batch.getView())
                .setIndex(batch.getIndex())
                .setDigest(computeDigest(batch))
                .setTimeNs(batch.getTimeNs())
                .build();
    }

    /** Returns what a replica's key signs. */
    public static ByteString computeDigest(Statement statement, String reason) {
        return new Digest("bulkhead statement")
                .add(statement.toByteString())
                .add(ByteString.copyFromUtf8(reason))
                .finish();
    }

    static ByteString computeDigest(Batch batch) {
        return new Digest("bulkhead batch").add(batch.toByteString()).finish();
    }

    static Statement createEndorsement(Entry entry) {
        return newBuilder(Kind.ENDORSEMENT, entry.content().getGeneration(), 0)
                .setIndex(entry.getIndex())
                .setDigest(entry.digest())
                .build();
    }

    static Statement createViewComplaint(long generation, long view) {
        return newBuilder(Kind.VIEW_COMPLAINT, generation, view).build();
    }

    static Statement createGenerationComplaint(long generation) {
        return newBuilder(Kind.GENERATION_COMPLAINT, generation, 0).build();
    }

    static Statement createPromise(Kind kind, long generation, long view, Position position) {
        return newBuilder(kind, generation, view)
                .setPriorRound(position.round())
                .setIndex(position.index())
                .build();
    }

    private static Statement.Builder newBuilder(Kind kind, long generation, long view) {
        return Statement.newBuilder().setKind(kind).setGeneration(generation).setView(view);
    }
}
