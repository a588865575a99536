package io.bulkhead.openflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.openflow.DataPlane.HopCounter;
import io.bulkhead.openflow.session.SwitchChannel;
import io.bulkhead.openflow.session.SwitchDriver;
import io.bulkhead.openflow.session.SwitchSession;
import io.bulkhead.softswitch.core.ControllerSession;
import io.bulkhead.softswitch.core.OpenFlowSwitch;
import io.bulkhead.softswitch.pipeline.Messages;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFType;

/** A driver that is connected to every switch of a {@link TestDomain}, and records its callbacks. */
final class TestReplica implements DataPlane.Listener {
    final SwitchDriver driver;
    final Map<Integer, Connection> connections = new TreeMap<>();
    final Set<Integer> readySwitches = new TreeSet<>();
    final Map<Integer, String> unavailableReasons = new TreeMap<>();
    final Map<List<Integer>, Boolean> portStates = new HashMap<>();
    final Map<Integer, byte[]> neighbourMessages = new TreeMap<>();
    final List<Long> probes = new ArrayList<>();
    final Map<Long, List<HopCounter>> countersByRound = new TreeMap<>();
    final List<Long> asOfRounds = new ArrayList<>();
    final List<DataPlane.AuditResult> audits = new ArrayList<>();
    Set<Integer> duplicateSwitches = Set.of();
    final Map<Integer, SwitchCapacity> capacities = new TreeMap<>();
    boolean hasQuorum = true;

    private final TestDomain domain;

    TestReplica(TestDomain domain) {
        this.domain = domain;
        driver = new SwitchDriver(TestDomain.INVENTORY, domain.events::add);
        for (int number = 0; number < TestDomain.SWITCH_COUNT; number++) {
            connect(number);
        }
    }

    DataPlane startTerm(long term) {
        DataPlane dataPlane = driver.openDataPlane();
        dataPlane.start(term, this);
        domain.runEvents();
        return dataPlane;
    }

    void connect(int switchNumber) {
        connections.put(switchNumber, new Connection(domain.switches.get(switchNumber)));
        domain.runEvents();
    }

    void disconnect(int switchNumber) {
        connections.get(switchNumber).session.close("closed by the test");
        domain.runEvents();
    }

    void advanceTime(long durationMs) {
        for (long timeMs = 0; timeMs < durationMs; timeMs += SwitchDriver.TICK_INTERVAL_MS) {
            driver.tick();
            domain.runEvents();
        }
    }

    /** Returns the table changes that were sent since the last call. */
    List<OFMessage> takeChanges() {
        List<OFMessage> changes = new ArrayList<>();
        for (Connection connection : connections.values()) {
            changes.addAll(connection.sentMessages);
            connection.sentMessages.clear();
        }
        changes.removeIf(message -> message.getType() != OFType.FLOW_MOD && message.getType() != OFType.METER_MOD);
        return changes;
    }

    @Override
    public void confirmLeadership(Runnable onConfirmed) {
        if (hasQuorum) {
            domain.events.add(onConfirmed);
        }
    }

    @Override
    public void onSwitchReady(int switchNumber) {
        readySwitches.add(switchNumber);
        unavailableReasons.remove(switchNumber);
    }

    @Override
    public void onSwitchUnavailable(int switchNumber, String reason) {
        readySwitches.remove(switchNumber);
        unavailableReasons.put(switchNumber, reason);
    }

    @Override
    public void onSwitchCapacity(int switchNumber, SwitchCapacity capacity) {
        capacities.put(switchNumber, capacity);
    }

    @Override
    public void onPortStatus(int switchNumber, int switchPort, boolean isUp) {
        portStates.put(List.of(switchNumber, switchPort), isUp);
    }

    @Override
    public void onNeighbourMessage(int boundaryPort, byte[] payload) {
        neighbourMessages.put(boundaryPort, payload);
    }

    @Override
    public void onTablesAudited(int switchNumber, DataPlane.AuditResult result) {
        audits.add(result);
    }

    @Override
    public void onDuplicateSwitches(Int2ObjectMap<String> addresses) {
        duplicateSwitches = Set.copyOf(addresses.keySet());
    }

    @Override
    public void onProbe(long nonce) {
        probes.add(nonce);
    }

    @Override
    public void onHopCounters(long round, long asOfRound, List<HopCounter> counters) {
        asOfRounds.add(asOfRound);
        countersByRound.computeIfAbsent(round, key -> new ArrayList<>()).addAll(counters);
    }

    /** Checks the driver's own encoder against openflowj's. */
    private static OFMessage decodeExactly(byte[] encoded) {
        OFMessage message = Messages.decode(encoded);
        assertThat(encoded).isEqualTo(Messages.encode(message));
        return message;
    }

    /** Delivers each message in an event of its own, through its wire format. */
    final class Connection implements SwitchChannel {
        final List<OFMessage> sentMessages = new ArrayList<>();
        final SwitchSession session;
        final ControllerSession switchSide;
        UnaryOperator<OFMessage> replyFilter = UnaryOperator.identity();
        UnaryOperator<byte[]> requestFilter = UnaryOperator.identity();
        UnaryOperator<byte[]> replyCorruption;
        boolean isClosed;

        private final OpenFlowSwitch device;
        private final List<byte[]> heldMessages = new ArrayList<>();
        private boolean isPaused;

        Connection(OpenFlowSwitch device) {
            this.device = device;
            session = driver.openSession(this);
            switchSide = device.connect(message -> domain.events.add(() -> deliverReply(Messages.decode(message))));
        }

        void pause() {
            isPaused = true;
        }

        void resume() {
            isPaused = false;
            heldMessages.forEach(this::deliverMessage);
            heldMessages.clear();
            domain.runEvents();
        }

        void deliverHeldMessages(int maxCount) {
            List<byte[]> messages = heldMessages.subList(0, Math.min(maxCount, heldMessages.size()));
            messages.forEach(this::deliverMessage);
            messages.clear();
            domain.runEvents();
        }

        @Override
        public void send(List<byte[]> messages) {
            if (replyCorruption == null) {
                messages.forEach(message -> sentMessages.add(decodeExactly(message)));
            }
            messages.forEach(isPaused ? heldMessages::add : this::deliverMessage);
        }

        @Override
        public void close() {
            isClosed = true;
            device.disconnect(switchSide);
        }

        private void deliverReply(OFMessage reply) {
            byte[] encoded = Messages.encode(replyFilter.apply(reply));
            session.onMessage(replyCorruption == null ? encoded : replyCorruption.apply(encoded));
        }

        private void deliverMessage(byte[] message) {
            domain.events.add(
                    () -> device.receiveMessage(switchSide, requestFilter.apply(message.clone()), domain.timeNs));
        }
    }
}
