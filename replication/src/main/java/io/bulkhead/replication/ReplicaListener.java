package io.bulkhead.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;

/** Receives a replica's changes of role, on the executor given to {@link Replica#start}. */
public interface ReplicaListener {
    /** Starts a term as leader. {@code contents} includes every write that any earlier leader committed. */
    void onElected(LeaderLog log, StoreContents contents);

    /** Ends the term that the last {@link #onElected} started. No commit callback of that term runs after this. */
    void onDeposed();

    /** Answers the leader's {@link Replica#sendSurvey}. */
    int answerSurvey(Survey survey);

    /** Answers the leader's {@link Replica#callFollower}. It runs on the connection's thread, and must not block. */
    default ByteString answerCall(ByteString request) throws IOException {
        throw new IOException("this group answers no calls");
    }

    /** Reports that the replica has stopped for good, for example on a full disk. The process should exit. */
    void onFailed(Exception cause);
}
