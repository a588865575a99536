package io.bulkhead.softswitch.core;

import io.bulkhead.softswitch.pipeline.Egress;
import io.bulkhead.softswitch.pipeline.Frame;
import io.bulkhead.softswitch.pipeline.Messages;
import java.util.Set;
import org.projectfloodlight.openflow.protocol.OFPortDesc;
import org.projectfloodlight.openflow.protocol.OFPortState;
import org.projectfloodlight.openflow.protocol.OFPortStatsEntry;
import org.projectfloodlight.openflow.types.MacAddress;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.U64;

/** A physical port of a switch. */
public final class Port implements Egress {
    private static final long LOCALLY_ADMINISTERED = 0x02_0000_0000_00L;
    private static final long MAX_SPEED_KBPS = 0xFFFF_FFFFL;

    private final int index;
    private final int number;
    private Egress medium;
    private long speedKbps;
    boolean isUp = true;
    long receivedPacketCount;
    long receivedByteCount;
    private long receiveDropCount;
    private long transmittedPacketCount;
    private long transmittedByteCount;
    private long queuedPacketCount;
    private long queuedByteCount;

    Port(int index, int number, long speedKbps, SwitchOutput output) {
        medium = (frame, nowNs) -> output.transmit(this, frame, nowNs);
        this.index = index;
        this.number = number;
        setSpeedKbps(speedKbps);
    }

    /** Sends the port's frames directly to {@code newMedium}, instead of {@link SwitchOutput#transmit}. */
    public void attachMedium(Egress newMedium) {
        medium = newMedium;
    }

    @Override
    public void transmit(Frame frame, long nowNs) {
        transmittedPacketCount++;
        transmittedByteCount += frame.getLength();
        medium.transmit(frame, nowNs);
    }

    /** Sets the speed that the port's description has. */
    public void setSpeedKbps(long newSpeedKbps) {
        speedKbps = Math.min(newSpeedKbps, MAX_SPEED_KBPS);
    }

    /** Takes a frame that does not reach the tables. A switch need not count it as dropped. */
    public void addReceiveDrop(boolean isCounted) {
        receivedPacketCount++;
        receiveDropCount += isCounted ? 1 : 0;
    }

    /** Returns the number of ports that were added to the switch before this one. */
    public int getIndex() {
        return index;
    }

    public int getNumber() {
        return number;
    }

    public boolean isUp() {
        return isUp;
    }

    /** Like hardware, the port counts a frame as transmitted only once it has left the queue. Negative when it leaves. */
    public void addQueuedFrames(int frameCount, int byteCount) {
        queuedPacketCount += frameCount;
        queuedByteCount += byteCount;
    }

    void resetCounters() {
        receivedPacketCount = 0;
        receivedByteCount = 0;
        receiveDropCount = 0;
        transmittedPacketCount = queuedPacketCount;
        transmittedByteCount = queuedByteCount;
    }

    OFPortDesc getDescription(long datapathId) {
        return Messages.FACTORY
                .buildPortDesc()
                .setPortNo(OFPort.of(number))
                .setName("eth" + Integer.toUnsignedString(number))
                .setHwAddr(MacAddress.of(LOCALLY_ADMINISTERED | (datapathId & 0xFF_FFFF) << 16 | (number & 0xFFFF)))
                .setState(Set.of(isUp ? OFPortState.LIVE : OFPortState.LINK_DOWN))
                .setCurrSpeed(speedKbps)
                .setMaxSpeed(speedKbps)
                .build();
    }

    OFPortStatsEntry getStatistics() {
        return Messages.FACTORY
                .buildPortStatsEntry()
                .setPortNo(OFPort.of(number))
                .setRxPackets(U64.of(receivedPacketCount))
                .setRxBytes(U64.of(receivedByteCount))
                .setRxDropped(U64.of(receiveDropCount))
                .setTxPackets(U64.of(transmittedPacketCount - queuedPacketCount))
                .setTxBytes(U64.of(transmittedByteCount - queuedByteCount))
                .build();
    }
}
