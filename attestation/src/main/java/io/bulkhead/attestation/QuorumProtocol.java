package io.bulkhead.attestation;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bulkhead.transport.ConnectionListener;
import java.util.concurrent.Executor;

/**
 * The user of a {@link QuorumClient}. It sees each session as one connection.
 *
 * @param parser decodes the messages received, on the client's thread
 * @param executor runs {@code listener}, in order
 */
public record QuorumProtocol<I extends Message, O extends MessageLite>(
        Parser<I> parser, Executor executor, ConnectionListener<I, O> listener) {}
