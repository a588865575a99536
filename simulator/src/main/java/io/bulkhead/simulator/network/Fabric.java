package io.bulkhead.simulator.network;

import static io.bulkhead.simulator.runtime.Scheduler.MICROSECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.model.match.SampleFrame;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import io.bulkhead.softswitch.core.Port;
import io.bulkhead.softswitch.core.SwitchOutput;
import io.bulkhead.softswitch.pipeline.DropReason;
import io.bulkhead.softswitch.pipeline.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.types.OFPort;

/** All switches and links of a network, with their failures. */
public final class Fabric {
    /** Observes the switches' tables. */
    public interface Listener {
        /** A batch of changes is about to be executed. */
        void beforeTableChanges(SwitchNode node);

        void onTableChange(SwitchNode node);
    }

    private final Scheduler scheduler;
    private final Network network;
    private final List<SwitchNode> switches = new ArrayList<>();
    private final List<Wire> wires = new ArrayList<>();
    private final List<Listener> listeners = new ArrayList<>();
    private final Map<FlowKey, SampleFrame> samples = new HashMap<>();
    private final boolean[] cutLinks;
    private final long[] lastCutNs;
    private final long[] extraLatenciesNs;

    private double controlFrameFaultRate;
    private BiPredicate<Wire, Frame> controlFrameFilter = (wire, frame) -> true;
    private BiPredicate<Wire, Frame> frameFilter = (wire, frame) -> true;

    /** The packet that a switch is forwarding; null for a controller's frame. */
    private @Nullable Packet currentPacket;

    public Fabric(Scheduler scheduler, Network network) {
        this.scheduler = scheduler;
        this.network = network;
        for (Switch element : network.switches()) {
            switches.add(
                    new SwitchNode(element, new Host(scheduler, element.id()), scheduler.getConditions(), Output::new));
        }
        for (Link link : network.links()) {
            addWire(link, getSwitch(link.a()), link.portA(), getSwitch(link.b()), link.portB());
            addWire(link, getSwitch(link.b()), link.portB(), getSwitch(link.a()), link.portA());
        }
        for (Endpoint endpoint : network.endpoints()) {
            SwitchNode node = getSwitch(endpoint.switchId());
            if (node.accessPorts.add(endpoint.port())) {
                node.core.addPort(endpoint.port(), 0);
            }
        }
        cutLinks = new boolean[network.links().size()];
        lastCutNs = new long[cutLinks.length];
        extraLatenciesNs = new long[wires.size()];
        Arrays.fill(lastCutNs, Long.MIN_VALUE);
    }

    private void addWire(Link link, SwitchNode from, int fromPort, SwitchNode to, int toPort) {
        Wire wire = new Wire(wires.size(), link, from, fromPort, to, toPort);
        wires.add(wire);
        from.core.addPort(fromPort, link.capacityKbps());
        from.wires.put(fromPort, wire);
    }

    public Network getNetwork() {
        return network;
    }

    public List<SwitchNode> getSwitches() {
        return switches;
    }

    public List<SwitchNode> getDomainSwitches(String domainId) {
        return switches.stream()
                .filter(node -> node.getDomain().equals(domainId))
                .toList();
    }

    public SwitchNode getSwitch(String id) {
        return switches.get(network.getSwitchIndex(id));
    }

    public SwitchNode getEndpointSwitch(String endpointId) {
        return getSwitch(network.getEndpoint(endpointId).switchId());
    }

    /** Returns both directions of every link, by {@link Wire#index}. */
    public List<Wire> getWires() {
        return wires;
    }

    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    List<Listener> getListeners() {
        return listeners;
    }

    /** Sets the probability with which a link loses, duplicates or delays a frame between neighbouring controllers. */
    public void setControlFrameFaultRate(double probability) {
        controlFrameFaultRate = probability;
    }

    /** Sets which MPLS frames enter a link, as a compromised switch at its start could. */
    public void setFrameFilter(BiPredicate<Wire, Frame> filter) {
        frameFilter = filter;
    }

    /** Sets which frames between neighbouring controllers enter a link. */
    public void setControlFrameFilter(BiPredicate<Wire, Frame> filter) {
        controlFrameFilter = filter;
    }

    /** Sends a frame that no table produced. */
    public void injectFrame(Wire wire, byte[] bytes) {
        sendFrame(wire, new Frame(bytes), null, 0);
    }

    /** Sends any frame from a host. */
    public void injectFrame(Endpoint source, byte[] bytes) {
        receiveFrame(getSwitch(source.switchId()), source.port(), new Frame(bytes), null);
    }

    /** Cuts or repairs a link. Each end notices within {@code maxDetectionNs}. */
    public void setLinkCut(String linkId, boolean isCut, long maxDetectionNs) {
        scheduler.trace(() -> (isCut ? "cut " : "repair ") + linkId);
        int index = network.getLinkIndex(linkId);
        if (cutLinks[index] != isCut) {
            cutLinks[index] = isCut;
            lastCutNs[index] = scheduler.getNowNs();
            detectChange(wires.get(2 * index), maxDetectionNs);
        }
    }

    /** Makes one direction of a link slower than the inventory says. */
    public void setExtraLatency(Wire wire, long latencyNs) {
        extraLatenciesNs[wire.index()] = latencyNs;
    }

    public long sumExtraLatenciesNs(Walk walk) {
        return walk.wires().stream()
                .mapToLong(wire -> extraLatenciesNs[wire.index()])
                .sum();
    }

    public void setAccessPortUp(String endpointId, boolean isUp) {
        SwitchNode node = getEndpointSwitch(endpointId);
        node.core.setPortUp(node.core.getPort(network.getEndpoint(endpointId).port()), isUp);
    }

    /** Powers a switch off, or on again with empty tables. */
    public void setSwitchDown(SwitchNode node, boolean isDown, long maxDetectionNs) {
        scheduler.trace(() -> (isDown ? "power off " : "power on ") + node);
        if (node.isDown == isDown) {
            return;
        }
        node.isDown = isDown;
        node.lastDownNs = scheduler.getNowNs();
        node.wires.values().forEach(wire -> detectChange(wire, maxDetectionNs));
        if (isDown) {
            node.getHost().closeConnections();
            node.core.reboot();
            listeners.forEach(listener -> listener.onTableChange(node));
        }
    }

    /** Gives the switch no CPU time for {@code durationNs}. It then handles its frames and messages in order, and loses none. */
    public void stallSwitch(SwitchNode node, long durationNs) {
        if (node.stalledUntilNs < scheduler.getNowNs()) {
            scheduler.trace(() -> "stall " + node + " for " + durationNs / MILLISECOND_NS + " ms");
            node.stalledUntilNs = scheduler.getNowNs() + durationNs;
            node.getHost().stallFor(durationNs);
        }
    }

    private void detectChange(Wire changed, long maxDetectionNs) {

        for (Wire wire : List.of(changed, wires.get(changed.index() ^ 1))) {
            scheduler.schedule(
                    scheduler.getRandom().nextLong(maxDetectionNs + 1),
                    () -> wire.from().core.setPortUp(wire.from().core.getPort(wire.fromPort()), isUp(wire)));
        }
    }

    public boolean isUp(Wire wire) {
        return !cutLinks[wire.index() / 2] && !wire.from().isDown && !wire.to().isDown;
    }

    /** Returns whether a packet would follow {@code walk} to its destination. */
    public boolean isWorking(Walk walk) {
        return walk.isOpen() && !wasDownSince(walk, Long.MAX_VALUE);
    }

    /** Returns whether any link or switch of {@code walk} has been down at any time since {@code sinceNs}. */
    public boolean wasDownSince(Walk walk, long sinceNs) {
        for (Wire wire : walk.wires()) {
            if (wasDownSince(wire, sinceNs)) {
                return true;
            }
        }
        return walk.ingress().isDown || walk.ingress().lastDownNs >= sinceNs;
    }

    /** As {@link #wasDownSince}, but a lie counts too. */
    public boolean hasFailedSince(Walk walk, long sinceNs) {
        return wasDownSince(walk, sinceNs)
                || walk.ingress().lastLieNs >= sinceNs
                || walk.wires().stream().anyMatch(wire -> wire.to().lastLieNs >= sinceNs);
    }

    /** Returns whether each interior link of {@code node} has been down since {@code sinceNs}, as those of a dead switch are. */
    public boolean wasIsolatedSince(SwitchNode node, long sinceNs) {
        List<Wire> interiorWires = node.getOutgoingWires().stream()
                .filter(wire -> wire.to().getDomain().equals(node.getDomain()))
                .toList();
        return !interiorWires.isEmpty() && interiorWires.stream().allMatch(wire -> wasDownSince(wire, sinceNs));
    }

    private boolean wasDownSince(Wire wire, long sinceNs) {
        return !isUp(wire) || lastCutNs[wire.index() / 2] >= sinceNs || wire.to().lastDownNs >= sinceNs;
    }

    public boolean hasCompromisedDomain() {
        return switches.stream().anyMatch(SwitchNode::wasCompromised);
    }

    /** Follows the flow's active or standby entry through the tables. Returns null if there is no such entry. */
    public @Nullable Walk walkTables(FlowKey flow, boolean followsStandby) {
        Endpoint source = network.getEndpoint(flow.source());
        Receiver receiver = getReceiver(flow);
        return TableWalker.walk(getSwitch(source.switchId()), source, receiver, receiver.createFrame(), followsStandby);
    }

    /** Sends a real packet. {@code listener} gets the links that each copy entered, and its outcome. */
    public void sendPacket(FlowKey flow, BiConsumer<List<Wire>, String> listener) {
        sendPacket(flow, (version, wires, outcome) -> listener.accept(wires, outcome));
    }

    public void sendPacket(FlowKey flow, Packet.Listener listener) {
        Endpoint source = network.getEndpoint(flow.source());
        Receiver receiver = getReceiver(flow);
        receiveFrame(
                getSwitch(source.switchId()), source.port(), receiver.createFrame(), new Packet(receiver, 0, listener));
    }

    private SampleFrame getSample(FlowKey flow) {
        return samples.computeIfAbsent(
                flow,
                unused -> new SampleFrame(
                        flow.match(),
                        flow.isReply(),
                        network.getEndpoint(flow.source()),
                        network.getEndpoint(flow.destination())));
    }

    private Receiver getReceiver(FlowKey flow) {
        return new Receiver(network.getEndpoint(flow.destination()), getSample(flow), flow.receiver());
    }

    private void receiveFrame(SwitchNode node, int port, Frame frame, @Nullable Packet packet) {
        long arrivalNs = scheduler.getNowNs();
        if (arrivalNs >= node.stalledUntilNs) {
            forwardFrame(node, port, frame, packet);
            return;
        }
        node.getHost().schedule(0, () -> {
            frame.setLagNs(frame.getLagNs() + scheduler.getNowNs() - arrivalNs);
            forwardFrame(node, port, frame, packet);
        });
    }

    private void forwardFrame(SwitchNode node, int port, Frame frame, @Nullable Packet packet) {
        currentPacket = packet;
        node.core.receiveFrame(node.core.getPort(port), frame, scheduler.getNowNs());
        currentPacket = null;
    }

    private void sendFrame(Wire wire, Frame frame, @Nullable Packet packet, long extraDelayNs) {
        boolean wasUp = isUp(wire);
        scheduler.schedule(
                wire.link().latencyUs() * MICROSECOND_NS + extraLatenciesNs[wire.index()] + extraDelayNs, () -> {
                    if (wasUp && isUp(wire)) {
                        receiveFrame(wire.to(), wire.to().getSwappedPort(wire.toPort()), frame, packet);
                    } else if (packet != null) {
                        packet.finish(DropReason.LINK_DOWN.name());
                    }
                });
    }

    private void sendControlFrame(Wire wire, Frame frame) {
        if (scheduler.drawChance(controlFrameFaultRate)) {
            int copyCount = scheduler.getRandom().nextInt(3);
            for (int count = 0; count < copyCount; count++) {
                sendFrame(wire, frame.copy(), null, scheduler.drawDuration(MILLISECOND_NS, 500 * MILLISECOND_NS));
            }
        } else {
            sendFrame(wire, frame, null, 0);
        }
    }

    private final class Output implements SwitchOutput {
        private final SwitchNode node;

        Output(SwitchNode node) {
            this.node = node;
        }

        @Override
        public void transmit(Port port, Frame frame, long nowNs) {
            Wire wire = node.wires.get(node.getSwappedPort(port.getNumber()));
            Packet packet = currentPacket == null ? null : currentPacket.getCopy(frame);
            if (wire == null) {
                if (packet != null) {
                    boolean isDelivered = packet.destination.accepts(node, port.getNumber(), frame);
                    packet.finish(isDelivered ? Packet.DELIVERED : "MISDELIVERED");
                }
            } else if (frame.getEthType() == Frame.ETH_TYPE_MPLS
                    && (isDroppedInTransit(wire, frame, packet) || !frameFilter.test(wire, frame))) {
                if (packet != null) {
                    packet.finish("FILTERED");
                }
            } else if (packet != null) {
                packet.wires.add(wire);
                sendFrame(wire, frame, packet, 0);
            } else if (frame.getEthType() == Frame.ETH_TYPE_MPLS) {
                // A probe shares the fate of data, or the parent would rightly take the link for a blackhole.
                sendFrame(wire, frame, null, 0);
            } else if (controlFrameFilter.test(wire, frame)) {
                sendControlFrame(wire, frame);
            }
        }

        private boolean isDroppedInTransit(Wire wire, Frame frame, @Nullable Packet packet) {
            return node.dropsTransit(packet == null)
                    && network.isBoundary(wire.link())
                    && (packet == null
                            ? frame.getInPort() != OFPort.CONTROLLER.getPortNumber()
                            : packet.wires.stream().anyMatch(entered -> network.isBoundary(entered.link())));
        }

        @Override
        public void onDrop(Frame frame, DropReason reason) {
            if (currentPacket != null) {
                currentPacket.finish(reason.name());
            }
        }
    }
}
