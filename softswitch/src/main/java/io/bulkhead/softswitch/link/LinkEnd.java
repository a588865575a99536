package io.bulkhead.softswitch.link;

import io.bulkhead.model.network.Link;
import io.bulkhead.softswitch.core.Port;
import io.bulkhead.softswitch.pipeline.Egress;
import io.bulkhead.softswitch.pipeline.Frame;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One end of a link: its transmitter, and what its port knows of the other end. */
final class LinkEnd implements Egress {
    /**
     * With a hello every 100 ms, the second one after a cut is missed 100 to 200 ms after it. No higher count is needed
     * against false alarms, because only a failure loses a hello.
     */
    static final int MAX_MISSED_HELLO_COUNT = 2;

    final int id;
    final SwitchNode node;
    final Port port;
    final int peerPartition;
    final long latencyNs;
    final Transmitter transmitter;
    boolean isTransmissionScheduled;

    /** Null if the other end is in another partition. */
    @Nullable
    LinkEnd peer;

    @Nullable
    Predicate<Frame> egressFilter;

    Condition condition = Condition.UP;

    private final Fabric fabric;
    private Condition previousCondition = Condition.UP;
    private long conditionChangeNs = Long.MIN_VALUE;
    private Condition peerSwitchCondition = Condition.UP;
    private boolean hasReceivedHello;
    private int missedHelloCount;

    LinkEnd(int id, Link link, Fabric fabric, SwitchNode node, Port port, int peerPartition) {
        this.id = id;
        this.fabric = fabric;
        this.node = node;
        this.port = port;
        this.peerPartition = peerPartition;
        latencyNs = link.latencyUs() * 1000L;
        transmitter = new Transmitter(link.capacityKbps());
    }

    @Override
    public void transmit(Frame frame, long nowNs) {
        fabric.transmit(this, frame);
    }

    /** Returns whether this end can transmit and receive. */
    boolean isOperating() {
        return condition == Condition.UP && node.isPowered;
    }

    /** As {@link #isOperating}, for a time since the link's last change but one. */
    boolean isOperatingAt(long timeNs) {
        return (timeNs < conditionChangeNs ? previousCondition : condition) == Condition.UP && node.isPowered;
    }

    void setCondition(Condition condition, long nowNs) {
        previousCondition = this.condition;
        conditionChangeNs = nowNs;
        this.condition = condition;
        checkSignal();
    }

    void setPeerSwitchCondition(Condition condition) {
        peerSwitchCondition = condition;
        checkSignal();
    }

    void receiveHello() {
        if (isOperating() && peerSwitchCondition != Condition.DOWN) {
            hasReceivedHello = true;
            if (!port.isUp()) {
                node.openFlowSwitch.setPortUp(port, true);
            }
        }
    }

    /** The other end has had its turn to send a hello, and any that it sent has been received. */
    void finishHelloRound() {
        missedHelloCount = hasReceivedHello ? 0 : Math.min(missedHelloCount + 1, MAX_MISSED_HELLO_COUNT);
        hasReceivedHello = false;
        if (missedHelloCount == MAX_MISSED_HELLO_COUNT) {
            node.openFlowSwitch.setPortUp(port, false);
        }
    }

    private void checkSignal() {
        if (condition == Condition.DOWN || peerSwitchCondition == Condition.DOWN) {
            node.openFlowSwitch.setPortUp(port, false);
        }
    }
}
