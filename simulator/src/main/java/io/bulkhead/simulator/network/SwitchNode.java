package io.bulkhead.simulator.network;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.softswitch.core.ControllerSession;
import io.bulkhead.softswitch.core.OpenFlowSwitch;
import io.bulkhead.softswitch.core.Port;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.core.SwitchOutput;
import io.bulkhead.softswitch.pipeline.Messages;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.types.U32;

/** A software switch and what is plugged into it. */
public final class SwitchNode {
    private static final long ALL_METERS = U32.NO_MASK.getValue();

    final OpenFlowSwitch core;

    /** By port. */
    final Int2ObjectMap<Wire> wires = new Int2ObjectLinkedOpenHashMap<>();

    /** By port. */
    final IntSet accessPorts = new IntOpenHashSet();

    boolean isDown;
    /** Until then it forwards nothing and answers nothing, and keeps what arrives. */
    long stalledUntilNs = Long.MIN_VALUE;

    long lastDownNs = Long.MIN_VALUE;

    /** The end of its domain's last lie; the largest value while that lasts. */
    long lastLieNs = Long.MIN_VALUE;

    private @Nullable Behavior behavior;
    private final Int2IntMap swappedPorts = new Int2IntArrayMap();
    private final Switch element;
    private final Host host;

    SwitchNode(Switch element, Host host, Conditions conditions, Function<SwitchNode, SwitchOutput> outputFactory) {
        this.element = element;
        this.host = host;
        host.setMessageDelay(conditions.switchRoundTripNs() / 2);
        SwitchLimits none = SwitchLimits.NONE;
        SwitchLimits limits = new SwitchLimits(
                none.maxEntryCount(), none.maxMeterCount(), none.maxChangesPerSecond(), conditions.counterAgeMs());
        core = new OpenFlowSwitch(element.datapathId(), limits, outputFactory.apply(this));
    }

    String getId() {
        return element.id();
    }

    public String getDomain() {
        return element.domain();
    }

    /** Returns the switch's control processor. Faults in it do not affect forwarding. */
    public Host getHost() {
        return host;
    }

    /** Notes that its domain has started to lie. That exempts the paths through it until {@link #markRecovered}. */
    public void markCompromised() {
        lastLieNs = Long.MAX_VALUE;
    }

    /** Notes that its domain is honest again, and that the damage has been repaired. */
    public void markRecovered(long nowNs) {
        lastLieNs = Math.min(lastLieNs, nowNs);
    }

    /** Returns whether a controller could reach it. */
    public boolean isControllable() {
        return !isDown && host.isReachable();
    }

    /** Sets what its domain does from now on; null makes it honest. */
    public void setBehavior(@Nullable Behavior newBehavior) {
        behavior = newBehavior;
        if (newBehavior != null) {
            markCompromised();
        }
    }

    /** Returns whether it drops a probe or a data packet that has crossed its domain and is about to leave. */
    boolean dropsTransit(boolean isProbe) {
        return behavior == Behavior.BLACKHOLE || (behavior == Behavior.SELECTIVE_BLACKHOLE && !isProbe);
    }

    public boolean wasCompromised() {
        return lastLieNs == Long.MAX_VALUE;
    }

    public boolean isDown() {
        return isDown;
    }

    public Collection<Wire> getOutgoingWires() {
        return wires.values();
    }

    /** Exchanges the cables of two ports, or puts them back. This affects packets, but not {@link Walk}s. */
    public void swapCables(int firstPort, int secondPort) {
        int previous = getSwappedPort(firstPort);
        swappedPorts.put(firstPort, getSwappedPort(secondPort));
        swappedPorts.put(secondPort, previous);
    }

    int getSwappedPort(int port) {
        return swappedPorts.getOrDefault(port, port);
    }

    /** Executes a message that no controller sent, as an operator's tool would. */
    public void executeMessage(OFMessage message, long nowNs) {
        ControllerSession session = core.connect(reply -> {});
        core.receiveMessage(
                session, Messages.encode(Messages.FACTORY.buildHello().build()), nowNs);
        core.receiveMessage(session, Messages.encode(message), nowNs);
        core.disconnect(session);
    }

    public Port getPort(int number) {
        return core.getPort(number);
    }

    public SwitchTables getTables() {
        return core.getTables();
    }

    /** Returns the number of flow entries and meters. */
    public int countRules() {
        return core.getTables().getEntryCount()
                + core.getTables().getMeters().selectMeters(ALL_METERS).size();
    }

    @Override
    public String toString() {
        return element.id();
    }
}
