package io.bulkhead.transport;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AttributeKey;

/** The version of the messages between processes, which each TLS handshake negotiates with ALPN. */
final class ProtocolVersion {
    /** Raise it with each release that changes a message: a peer would silently ignore the fields that it does not know. */
    static final String NAME = "bulkhead/0.6";

    /** Is set on a channel that was closed because its peer has another version. */
    static final AttributeKey<Boolean> MISMATCH = AttributeKey.valueOf("protocol-mismatch");

    private ProtocolVersion() {}

    /** A mismatch fails no handshake, so that both sides can name the peer. */
    static SslContextBuilder offer(SslContextBuilder builder) {
        return builder.applicationProtocolConfig(new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                NAME));
    }
}
