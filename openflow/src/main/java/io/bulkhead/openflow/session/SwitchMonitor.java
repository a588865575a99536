package io.bulkhead.openflow.session;

import io.bulkhead.model.BoundaryPort;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.PortCounters;
import io.bulkhead.openflow.RuleId.HopId;
import io.bulkhead.openflow.pipeline.DesiredTables;
import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.openflow.pipeline.SwitchLayout;
import io.bulkhead.openflow.wire.PacketMessages;
import io.bulkhead.openflow.wire.PortState;
import io.bulkhead.openflow.wire.PortStatistics;
import io.bulkhead.openflow.wire.TableStatistics;
import io.bulkhead.openflow.wire.Wire;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Passes what one switch observes to the listener: port states, and frames for the controller. */
final class SwitchMonitor {
    private static final int MAX_ECHO_TICKS = SwitchDriver.toTicks(500);

    private final SwitchLayout layout;
    private final DesiredTables tables;
    private final DataPlane.Listener listener;
    private final Consumer<HopId> onProbe;

    /** By port whose loss of signal is unconfirmed: the last tick at which an echo reply confirms it. */
    private final Int2LongMap echoDeadlines = new Int2LongOpenHashMap();

    private final IntSet downPorts = new IntOpenHashSet();

    /** By the latest report, confirmed or not. */
    private final IntSet upPorts = new IntOpenHashSet();

    private @Nullable SwitchSession echoSession;
    private long tickCount;

    /** By port. Linking the first lambda takes milliseconds, which a failure must not wait for. */
    private final Int2ObjectMap<Consumer<byte[]>> echoHandlers = new Int2ObjectOpenHashMap<>();

    SwitchMonitor(SwitchLayout layout, DesiredTables tables, DataPlane.Listener listener, Consumer<HopId> onProbe) {
        this.layout = layout;
        this.tables = tables;
        this.listener = listener;
        for (int port : layout.getPorts()) {
            echoHandlers.put(port, reply -> onEchoReply(port));
        }
        this.onProbe = onProbe;
    }

    /** Reports every port of the inventory. One that the switch lacks is down. */
    void reportPorts(SwitchSession session, Int2ObjectMap<PortState> ports) {
        for (int port : layout.getPorts()) {
            reportPort(session, ports.getOrDefault(port, PortState.createAbsent(port)));
        }
    }

    /**
     * A stalled connection or process can deliver a loss of signal long after its repair. So a loss is reported only if no
     * repair has arrived before the reply to an echo request.
     */
    void reportPort(SwitchSession session, PortState port) {
        int number = port.number();
        if (!layout.getPorts().contains(number)) {
            return;
        }
        boolean isOutage = !port.isUp() && upPorts.remove(number);
        listener.onPortReported(layout.getEntry().getNumber(), number, port.isUp(), isOutage, port.speedKbps());
        if (port.isUp()) {
            upPorts.add(number);
            echoDeadlines.remove(number);
            reportStatus(number, true);
        } else if (downPorts.contains(number)) {
            reportStatus(number, false);
        } else {
            sendEcho(session, number, tickCount + MAX_ECHO_TICKS);
        }
    }

    private void sendEcho(SwitchSession session, int port, long deadlineTick) {
        echoSession = session;
        echoDeadlines.put(port, deadlineTick);
        if (!session.sendQuery(Requests.ECHO, echoHandlers.get(port))) {
            onEchoReply(port);
        }
    }

    void onTick() {
        tickCount++;
    }

    boolean hasDownPort() {
        return !downPorts.isEmpty();
    }

    private void reportStatus(int port, boolean isUp) {
        if (isUp) {
            downPorts.remove(port);
        } else {
            downPorts.add(port);
        }
        listener.onPortStatus(layout.getEntry().getNumber(), port, isUp);
    }

    /** A late reply may itself be older than the repair. The second counts however late, since the channel may just be slow. */
    private void onEchoReply(int port) {
        if (!echoDeadlines.containsKey(port)) {
            return;
        }
        if (echoDeadlines.remove(port) >= tickCount) {
            reportStatus(port, false);
        } else {
            sendEcho(Objects.requireNonNull(echoSession), port, Long.MAX_VALUE);
        }
    }

    void readPortCounters(SwitchSession session, Consumer<List<PortCounters>> onRead) {
        List<PortCounters> counters = new ArrayList<>();
        session.sendQuery(Requests.PORT_COUNTER_READ, reply -> {
            if (Wire.getType(reply) == Wire.MULTIPART_REPLY && counters.size() <= TableRead.MAX_ITEM_COUNT) {
                PortStatistics.readCounters(reply, counters::add);
                if (Wire.isLastPart(reply)) {
                    onRead.accept(counters);
                }
            }
        });
    }

    /** Adds the misses of the first table to the packets of its entries for ARP, fragments, tags and stray tokens. */
    void readFlowlessCount(SwitchSession session, LongConsumer onRead) {
        long[] entryCount = {0};
        session.sendQuery(Requests.FIXED_ENTRY_READ, entries -> {
            if (Wire.getType(entries) != Wire.MULTIPART_REPLY) {
                return;
            }
            entryCount[0] += TableStatistics.sumPacketCounts(entries, port -> port == -1 || layout.isAccessPort(port));
            if (Wire.isLastPart(entries)) {
                session.sendQuery(Requests.TABLE_COUNTER_READ, tables -> {
                    long missCount = Wire.getType(tables) == Wire.MULTIPART_REPLY
                            ? TableStatistics.readMissCount(tables)
                            : TableStatistics.NO_COUNT;
                    if (missCount != TableStatistics.NO_COUNT) {
                        onRead.accept(entryCount[0] + missCount);
                    }
                });
            }
        });
    }

    void reportFrame(byte[] packetIn) {
        byte[] frame = PacketMessages.getFrame(packetIn);
        // No probe comes from the first table. A probe uses up its meter even if it cannot be
        // decoded.
        if (PacketMessages.getTable(packetIn) != 0) {
            Frames.decodeLastHop(frame).ifPresent(onProbe);
        }
        OptionalLong nonce = Frames.decodeProbeNonce(frame);
        if (nonce.isPresent()) {
            if (Frames.isLinkToken(frame)) {
                listener.onLinkToken(
                        layout.getEntry().getNumber(), PacketMessages.getInPort(packetIn), nonce.getAsLong());
            } else {
                listener.onProbe(nonce.getAsLong());
            }
            return;
        }
        List<FlowMatch> matches = tables.listFragmentMatches(PacketMessages.getInPort(packetIn), frame);
        if (!matches.isEmpty()) {
            listener.onFragmentDropped(matches);
        }
        BoundaryPort port = layout.findBoundaryPortAt(PacketMessages.getInPort(packetIn));
        if (port != null) {
            Frames.decodeNeighbourMessage(frame)
                    .ifPresent(payload -> listener.onNeighbourMessage(port.getNumber(), payload));
        }
    }
}
