package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.model.DomainInventory;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.HopCounter;
import io.bulkhead.openflow.SwitchCapacity;
import io.bulkhead.openflow.session.SwitchChannel;
import io.bulkhead.openflow.session.SwitchDriver;
import io.bulkhead.openflow.session.SwitchSession;
import io.bulkhead.softswitch.pipeline.Messages;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.projectfloodlight.openflow.protocol.OFMessage;

/** A driver on the test's thread, connected to one switch of either kind. It records what it exchanges. */
final class DrivenSwitch implements DataPlane.Listener, SwitchChannel {
    /** An OpenFlow connection. */
    interface Wire {
        void sendMessage(byte[] message) throws IOException;

        /** Returns the messages that have arrived, after a short wait at most. */
        List<byte[]> receiveMessages() throws IOException;
    }

    static final long TIMEOUT_NS = 30_000_000_000L;

    final List<byte[]> transcript = new ArrayList<>();
    final List<OFMessage> sentMessages = new ArrayList<>();
    final List<String> receivedFrames = new ArrayList<>();
    final List<HopCounter> counters = new ArrayList<>();
    Supplier<DataPlane.SwitchRules> readRules;
    String status = "unknown";
    SwitchCapacity capacity = SwitchCapacity.UNLIMITED;

    private final Queue<Runnable> events = new ArrayDeque<>();
    private final Queue<byte[]> outbox = new ArrayDeque<>();
    private final Wire wire;
    private final SwitchDriver driver;
    private final SwitchSession session;
    private boolean isConfirmed;

    /** {@code inventory} has the switch under test first. */
    DrivenSwitch(DomainInventory inventory, Wire wire) throws IOException {
        this.wire = wire;
        driver = new SwitchDriver(inventory, events::add);
        session = driver.openSession(this);
    }

    DataPlane openDataPlane() {
        driver.closeDataPlane();
        status = "unknown";
        return driver.openDataPlane();
    }

    void flushChanges(DataPlane dataPlane) throws IOException {
        isConfirmed = false;
        dataPlane.flush(() -> isConfirmed = true);
        runUntil(() -> isConfirmed);
    }

    void runUntil(BooleanSupplier condition) throws IOException {
        long startNs = System.nanoTime();
        long tickNs = startNs;
        while (!condition.getAsBoolean()) {
            long nowNs = System.nanoTime();
            if (nowNs - startNs > TIMEOUT_NS) {
                throw new AssertionError("timed out; the switch's status is: " + status);
            }
            if (nowNs - tickNs > SwitchDriver.TICK_INTERVAL_MS * 1_000_000) {
                tickNs = nowNs;
                driver.tick();
            }
            exchangeMessages();
        }
    }

    void exchangeMessages() throws IOException {
        while (!events.isEmpty()) {
            events.remove().run();
        }
        while (!outbox.isEmpty()) {
            byte[] message = outbox.remove();
            transcript.add(message);
            wire.sendMessage(message);
        }
        for (byte[] message : wire.receiveMessages()) {
            transcript.add(message);
            session.onMessage(message);
        }
    }

    @Override
    public void send(List<byte[]> messages) {
        messages.forEach(message -> sentMessages.add(Messages.decode(message)));
        outbox.addAll(messages);
    }

    @Override
    public void close() {
        throw new AssertionError("the driver closed the connection");
    }

    @Override
    public void confirmLeadership(Runnable onConfirmed) {
        events.add(onConfirmed);
    }

    @Override
    public void onSwitchReady(int switchNumber) {
        status = "ready";
    }

    @Override
    public void onSwitchUnavailable(int switchNumber, String reason) {
        if (switchNumber == 0) {
            status = reason;
        }
    }

    @Override
    public void onSwitchCapacity(int switchNumber, SwitchCapacity newCapacity) {
        capacity = newCapacity;
    }

    @Override
    public void onPortStatus(int switchNumber, int switchPort, boolean isUp) {
        if (!isUp) {
            throw new AssertionError("port " + switchPort + " is down");
        }
    }

    @Override
    public void onNeighbourMessage(int boundaryPort, byte[] payload) {
        receivedFrames.add("message " + boundaryPort + " " + HexFormat.of().formatHex(payload));
    }

    @Override
    public void onProbe(long nonce) {
        receivedFrames.add("probe " + nonce);
    }

    @Override
    public void onHopCounters(long round, long asOfRound, List<HopCounter> newCounters) {
        counters.addAll(newCounters);
    }

    @Override
    public boolean onTablesRead(int switchNumber, Supplier<DataPlane.SwitchRules> rules) {
        readRules = rules;
        return true;
    }
}
