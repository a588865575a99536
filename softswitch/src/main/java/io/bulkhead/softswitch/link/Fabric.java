package io.bulkhead.softswitch.link;

import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.softswitch.core.ControllerSession;
import io.bulkhead.softswitch.core.OpenFlowSwitch;
import io.bulkhead.softswitch.core.Port;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.pipeline.DropReason;
import io.bulkhead.softswitch.pipeline.Frame;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The switches of one partition of a network and their links, as a discrete-event system for one thread.
 *
 * <p>An event executes with the fabric's clock at its due time, however late {@link #advanceTime} is called. Timer
 * error therefore does not accumulate along a path, and a pause of the thread causes no burst at meters and queues.
 * Indexes are those of {@link Wiring}.
 */
public final class Fabric {
    private final Wiring wiring;
    private final Uplink uplink;
    private final FabricObserver observer;
    private final LivenessDetector liveness;
    private final EventQueue<Runnable> events = new EventQueue<>();

    // Elements of other partitions are null.
    private final @Nullable SwitchNode[] nodes;
    private final @Nullable LinkEnd[] linkEnds;
    private final @Nullable Port[] accessPorts;

    private long nowNs;

    /** Which switches a fabric runs: those whose element of {@code partitionBySwitch} is {@code index}. */
    public static final class Scope {
        private final int index;
        private final int[] partitionBySwitch;

        public Scope(int index, int[] partitionBySwitch) {
            this.index = index;
            this.partitionBySwitch = partitionBySwitch.clone();
        }
    }

    public Fabric(Wiring wiring, Scope scope, SwitchLimits limits, Uplink uplink, FabricObserver observer, long nowNs) {
        this.wiring = wiring;
        this.uplink = uplink;
        this.observer = observer;
        this.nowNs = nowNs;
        Network network = wiring.getNetwork();
        liveness = new LivenessDetector(scope.index, uplink);
        nodes = new SwitchNode[network.switches().size()];
        linkEnds = new LinkEnd[wiring.getLinkEndCount()];
        accessPorts = new Port[network.endpoints().size()];
        for (int index = 0; index < nodes.length; index++) {
            if (scope.partitionBySwitch[index] == scope.index) {
                addSwitch(index, limits, scope);
            }
        }
        for (int index = 0; index < accessPorts.length; index++) {
            SwitchNode node = nodes[wiring.getSwitchOfEndpoint(index)];
            if (node != null) {
                accessPorts[index] = wiring.getPortOwner(index) == index
                        ? node.addAccessPort(network.endpoints().get(index).port(), index)
                        : accessPorts[wiring.getPortOwner(index)];
            }
        }
        schedule(nowNs, this::runHelloRound);
    }

    private void addSwitch(int switchIndex, SwitchLimits limits, Scope scope) {
        Network network = wiring.getNetwork();
        long datapathId = network.switches().get(switchIndex).datapathId();
        SwitchNode node = new SwitchNode(switchIndex, datapathId, limits, observer);
        nodes[switchIndex] = node;
        for (int id : wiring.getLinkEnds(switchIndex)) {
            Link link = network.links().get(Wiring.getLinkIndex(id));
            int peerId = Wiring.getOppositeEnd(id);
            Port port = node.openFlowSwitch.addPort(wiring.getPortOfLinkEnd(id), link.capacityKbps());
            LinkEnd linkEnd =
                    new LinkEnd(id, link, this, node, port, scope.partitionBySwitch[wiring.getSwitchOfLinkEnd(peerId)]);
            linkEnds[id] = linkEnd;
            node.addLinkEnd(linkEnd);
            liveness.addLinkEnd(linkEnd);
            LinkEnd peer = linkEnds[peerId];
            if (peer != null) {
                peer.peer = linkEnd;
                linkEnd.peer = peer;
            }
        }
    }

    public long getTimeNs() {
        return nowNs;
    }

    public long getNextDeadlineNs() {

        return events.getFirstDueNs();
    }

    /** Executes every event that is due by {@code targetNs}, in time order. */
    public void advanceTime(long targetNs) {
        while (events.getFirstDueNs() <= targetNs) {
            nowNs = Math.max(nowNs, events.getFirstDueNs());
            events.removeFirst().run();
        }
        nowNs = Math.max(nowNs, targetNs);
    }

    /** Runs {@code task} at {@code dueNs}, or at the fabric's current time if that is later. */
    public void schedule(long dueNs, Runnable task) {
        events.addEvent(dueNs, task);
    }

    public boolean hasSwitch(int switchIndex) {
        return nodes[switchIndex] != null;
    }

    public OpenFlowSwitch getSwitch(int switchIndex) {
        return getNode(switchIndex).openFlowSwitch;
    }

    /** Passes a controller's message to a switch, and later resumes the switch if its rate limit delays it. */
    public void receiveMessage(int switchIndex, ControllerSession session, byte[] message) {
        SwitchNode node = getNode(switchIndex);
        node.openFlowSwitch.receiveMessage(session, message, nowNs);
        scheduleDeadline(node);
    }

    /** Sends {@code frame} from an endpoint into its access port. */
    public void sendFromEndpoint(int endpointIndex, Frame frame) {
        SwitchNode node = getNode(wiring.getSwitchOfEndpoint(endpointIndex));
        Port port = accessPorts[endpointIndex];
        if (port != null && node.isPowered) {
            node.openFlowSwitch.receiveFrame(port, frame, nowNs);
        } else {
            observer.onDropped(frame, DropReason.LINK_DOWN);
        }
    }

    /** Sends {@code frame} into a link, as if the switch at {@code linkEnd} had output it. */
    public void sendIntoLink(int linkEnd, Frame frame) {
        transmit(getLinkEnd(linkEnd), frame);
    }

    /** Drops the frames that {@code filter} rejects before they enter the link; null admits all. */
    public void setEgressFilter(int linkEnd, @Nullable Predicate<Frame> filter) {
        getLinkEnd(linkEnd).egressFilter = filter;
    }

    /** Every partition must be told, and each changes its own ends of the link. */
    public void setLinkCondition(int linkIndex, Condition condition) {
        for (int id = 2 * linkIndex; id <= 2 * linkIndex + 1; id++) {
            LinkEnd linkEnd = linkEnds[id];
            if (linkEnd != null) {
                linkEnd.setCondition(condition, nowNs);
            }
        }
    }

    /** Every partition must be told. A switch loses its sessions when it fails, and reboots when it returns. */
    public void setSwitchCondition(int switchIndex, Condition condition) {
        SwitchNode node = nodes[switchIndex];
        if (node != null) {
            node.setPowered(condition == Condition.UP, nowNs);
        }
        for (int id : wiring.getLinkEnds(switchIndex)) {
            LinkEnd facingEnd = linkEnds[Wiring.getOppositeEnd(id)];
            if (facingEnd != null) {
                facingEnd.setPeerSwitchCondition(condition);
            }
        }
    }

    public void receiveRemoteFrame(int linkEnd, Frame frame, long arrivalNs) {
        scheduleArrival(getLinkEnd(linkEnd), frame, arrivalNs);
    }

    public void receiveHello(int linkEnd) {
        getLinkEnd(linkEnd).receiveHello();
    }

    public void finishHelloRound(int senderPartition) {
        liveness.finishRound(senderPartition);
    }

    void transmit(LinkEnd linkEnd, Frame frame) {
        if (linkEnd.egressFilter != null && !linkEnd.egressFilter.test(frame)) {
            observer.onDropped(frame, DropReason.NO_OUTPUT);
            return;
        }
        sendStartedFrames(linkEnd);
        Transmitter transmitter = linkEnd.transmitter;
        if (!transmitter.admitFrame(frame, nowNs)) {
            observer.onDropped(frame, DropReason.QUEUE_FULL);
            return;
        }
        observer.onLinkEntered(frame, Wiring.getLinkIndex(linkEnd.id));
        // A late frame keeps its own time, so that it meets the links as they were then, and catches up.
        if (!linkEnd.isOperatingAt(nowNs - frame.getLagNs())) {
            observer.onDropped(frame, DropReason.LINK_DOWN);
        } else if (transmitter.getIdleFromNs() <= nowNs) {
            transmitter.startFrame(frame, nowNs);
            sendFrame(linkEnd, frame);
        } else {
            transmitter.enqueueFrame(frame);
            linkEnd.port.addQueuedFrames(1, frame.getLength());
            scheduleTransmission(linkEnd);
        }
    }

    /** No waiting frame arrives before the event, which sends all that have started by then. */
    private void scheduleTransmission(LinkEnd linkEnd) {
        if (!linkEnd.isTransmissionScheduled && linkEnd.transmitter.hasWaitingFrames()) {
            linkEnd.isTransmissionScheduled = true;
            schedule(linkEnd.transmitter.getIdleFromNs() + linkEnd.latencyNs, () -> {
                linkEnd.isTransmissionScheduled = false;
                sendStartedFrames(linkEnd);
                scheduleTransmission(linkEnd);
            });
        }
    }

    private void sendStartedFrames(LinkEnd linkEnd) {
        Transmitter transmitter = linkEnd.transmitter;
        while (transmitter.hasWaitingFrames() && transmitter.getIdleFromNs() <= nowNs) {
            Frame frame = transmitter.startNextFrame();
            linkEnd.port.addQueuedFrames(-1, -frame.getLength());
            sendFrame(linkEnd, frame);
        }
    }

    /** {@code frame} is the one that the transmitter started last. */
    private void sendFrame(LinkEnd linkEnd, Frame frame) {
        long arrivalNs = linkEnd.transmitter.getIdleFromNs() + linkEnd.latencyNs - frame.getLagNs();
        if (linkEnd.peer != null) {
            scheduleArrival(linkEnd.peer, frame, arrivalNs);
        } else {
            uplink.sendFrame(linkEnd.peerPartition, Wiring.getOppositeEnd(linkEnd.id), frame, arrivalNs);
        }
    }

    private void scheduleArrival(LinkEnd receiver, Frame frame, long arrivalNs) {
        events.addEvent(arrivalNs, () -> {
            frame.setLagNs(nowNs - arrivalNs);
            if (receiver.isOperatingAt(arrivalNs)) {
                receiver.node.openFlowSwitch.receiveFrame(receiver.port, frame, nowNs);
            } else {
                observer.onDropped(frame, DropReason.LINK_DOWN);
            }
        });
    }

    private void scheduleDeadline(SwitchNode node) {
        long deadlineNs = node.openFlowSwitch.getNextDeadlineNs();
        if (deadlineNs != OpenFlowSwitch.NO_DEADLINE && !node.isDeadlineScheduled) {
            node.isDeadlineScheduled = true;
            schedule(deadlineNs, () -> {
                node.isDeadlineScheduled = false;
                node.openFlowSwitch.advanceTime(nowNs);
                scheduleDeadline(node);
            });
        }
    }

    private void runHelloRound() {
        // All partitions have their rounds at the same times, so that one wake-up receives several neighbours' hellos.
        long intervalNs = LivenessDetector.ROUND_INTERVAL_NS;
        schedule((Math.floorDiv(nowNs, intervalNs) + 1) * intervalNs, this::runHelloRound);
        liveness.runRound();
    }

    private SwitchNode getNode(int switchIndex) {
        SwitchNode node = nodes[switchIndex];
        if (node == null) {
            throw new IllegalArgumentException("switch index " + switchIndex + " is in another partition");
        }
        return node;
    }

    private LinkEnd getLinkEnd(int id) {
        LinkEnd linkEnd = linkEnds[id];
        if (linkEnd == null) {
            throw new IllegalArgumentException("link end " + id + " is in another partition");
        }
        return linkEnd;
    }
}
