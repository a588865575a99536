package io.bulkhead.softswitch.core;

/** Carries a switch's messages to one controller. It must not call back into the switch. */
@FunctionalInterface
public interface MessageSender {
    /** Sends one message in wire format, which nobody may modify. */
    void send(byte[] message);
}
