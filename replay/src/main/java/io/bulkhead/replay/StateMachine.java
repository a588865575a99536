package io.bulkhead.replay;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bulkhead.controller.Controller;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.PeerLimits;
import org.jspecify.annotations.Nullable;

/** What the replicas execute in one generation. It must be deterministic. */
public interface StateMachine extends Controller {
    /** Builds the state machines of one replica. */
    interface Factory {
        StateMachine createMachine(StoreContents store, Generation generation) throws InvalidProtocolBufferException;

        /** Reports that a message of {@code peer} made the state machine throw, which ends its generation. */
        void onPeerFailure(Identity peer);
    }

    /** The handler of one kind of peer. A larger message than {@code limits} allows ends its session. */
    record Endpoint<I extends Message, O extends MessageLite>(
            Parser<I> parser, PeerLimits limits, PeerHandler<I, O> handler) {}

    /** Returns null if {@code peer} may have no session. */
    @Nullable
    Endpoint<?, ?> findEndpoint(Identity peer);

    /** Returns the time from a step until the peers' answers to it, which includes the time that the step takes. */
    long getLagNs();
}
