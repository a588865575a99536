package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.dataplane.EmulatedNetwork.TransitPolicy;
import io.bulkhead.softswitch.host.Partition;
import io.bulkhead.softswitch.link.Fabric;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.softswitch.pipeline.Frame;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.types.OFPort;

/** Applies cuts, and the data-plane behavior of compromised domains, to one partition on its thread. */
final class FaultInjector {
    private static final long INJECTION_INTERVAL_NS = 1_000_000;

    private final Wiring wiring;
    private final Fabric fabric;
    private final Int2ObjectOpenHashMap<LabelReplay> replaysByLinkEnd = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<Injection> injectionsByLinkEnd = new Int2ObjectOpenHashMap<>();

    FaultInjector(Wiring wiring, Fabric fabric) {
        this.wiring = wiring;
        this.fabric = fabric;
    }

    static void setCondition(HostCommand.SetCondition command, Partition partition) {
        command.linkIndexes().forEach(index -> partition.getFabric().setLinkCondition(index, command.condition()));
        command.switchIndexes().forEach(index -> partition.setSwitchCondition(index, command.condition()));
    }

    void setTransitPolicy(int domainIndex, TransitPolicy policy) {
        for (int linkEnd = 0; linkEnd < wiring.getLinkEndCount(); linkEnd++) {
            int nearSwitch = wiring.getSwitchOfLinkEnd(linkEnd);
            int farSwitch = wiring.getSwitchOfLinkEnd(Wiring.getOppositeEnd(linkEnd));
            if (fabric.hasSwitch(nearSwitch)
                    && wiring.getDomainOfSwitch(nearSwitch) == domainIndex
                    && wiring.getDomainOfSwitch(farSwitch) != domainIndex) {
                LabelReplay replay = replaysByLinkEnd.remove(linkEnd);
                if (replay != null) {
                    replay.stop();
                }
                fabric.setEgressFilter(linkEnd, createFilter(linkEnd, domainIndex, policy));
            }
        }
    }

    void setInjection(HostCommand.InjectFrames command) {
        injectionsByLinkEnd.remove(command.linkEnd());
        if (command.framesPerSecond() > 0 && fabric.hasSwitch(wiring.getSwitchOfLinkEnd(command.linkEnd()))) {
            Injection injection = new Injection(command, LabClock.getTimeNs());
            injectionsByLinkEnd.put(command.linkEnd(), injection);
            fabric.schedule(injection.startNs, injection);
        }
    }

    private @Nullable Predicate<Frame> createFilter(int linkEnd, int domainIndex, TransitPolicy policy) {
        return switch (policy) {
            case FORWARD -> null;
            case DROP_DATA, DROP_ALL -> frame -> mayLeave(frame, domainIndex, policy);
            case REPLAY -> startReplay(linkEnd)::learnLabel;
        };
    }

    private LabelReplay startReplay(int linkEnd) {
        long capacityKbps =
                wiring.getNetwork().links().get(Wiring.getLinkIndex(linkEnd)).capacityKbps();
        LabelReplay replay = new LabelReplay(fabric, linkEnd, capacityKbps);
        replaysByLinkEnd.put(linkEnd, replay);
        return replay;
    }

    /** The domain's own flows and the frames that its controller sends are not in transit. */
    private boolean mayLeave(Frame frame, int domainIndex, TransitPolicy policy) {
        PacketTrace trace = PacketTrace.find(frame);
        if (trace != null) {
            return wiring.getDomainOfSwitch(wiring.getSwitchOfEndpoint(trace.getSource())) == domainIndex;
        }
        return policy == TransitPolicy.DROP_DATA || frame.getInPort() == OFPort.CONTROLLER.getPortNumber();
    }

    private final class Injection implements Runnable {
        private final HostCommand.InjectFrames command;
        private final long startNs;
        private long sentCount;

        Injection(HostCommand.InjectFrames command, long startNs) {
            this.command = command;
            this.startNs = startNs;
        }

        @Override
        public void run() {
            if (injectionsByLinkEnd.get(command.linkEnd()) != this) {
                return;
            }
            long dueCount = (long) ((fabric.getTimeNs() - startNs) / 1e9 * command.framesPerSecond());
            for (; sentCount <= dueCount; sentCount++) {
                byte[] bytes =
                        command.frames().get((int) (sentCount % command.frames().size()));
                fabric.sendIntoLink(command.linkEnd(), new Frame(bytes));
            }
            fabric.schedule(fabric.getTimeNs() + INJECTION_INTERVAL_NS, this);
        }
    }
}
