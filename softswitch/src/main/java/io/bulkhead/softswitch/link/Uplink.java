package io.bulkhead.softswitch.link;

import io.bulkhead.softswitch.pipeline.Frame;

/** Carries one fabric's traffic to the other partitions, without loss and in order. A link end is the receiving one. */
public interface Uplink {
    /** Leads to {@link Fabric#receiveRemoteFrame}. */
    void sendFrame(int partition, int linkEnd, Frame frame, long arrivalNs);

    /** Leads to {@link Fabric#receiveHello}. */
    void sendHello(int partition, int linkEnd);

    /** Leads to {@link Fabric#finishHelloRound}. */
    void sendRoundEnd(int partition);
}
