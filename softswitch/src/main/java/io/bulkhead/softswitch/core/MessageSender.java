package io.bulkhead.softswitch.core;

import io.bulkhead.softswitch.pipeline.Messages;
import org.projectfloodlight.openflow.protocol.OFMessage;

/** Carries a switch's messages to one controller. No method may call back into the switch. */
@FunctionalInterface
public interface MessageSender {
    void send(OFMessage message);

    /** Sends one message that is in wire format already. */
    default void sendEncoded(byte[] message) {
        send(Messages.decode(message));
    }
}
