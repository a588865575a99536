package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.dataplane.EmulatedNetwork.Elements;
import io.bulkhead.lab.dataplane.EmulatedNetwork.TransitPolicy;
import io.bulkhead.lab.dataplane.FlowRegistry.Traffic;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.softswitch.link.Condition;
import io.bulkhead.softswitch.link.Wiring;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An {@link EmulatedNetwork} of software switches in {@link LabSwitchHost} processes. */
public final class SoftwareNetwork implements EmulatedNetwork {
    private static final Logger LOG = LoggerFactory.getLogger(SoftwareNetwork.class);

    /** A fault is scheduled this far ahead, so that every host has it in time. */
    private static final long FAULT_LEAD_NS = 40_000_000;

    private static final long DRAIN_TIMEOUT_NS = 30_000_000_000L;
    private static final long DRAIN_POLL_INTERVAL_NS = 10_000_000;

    private final Network network;
    private final Wiring wiring;
    private final StateDirectory directory;
    private final String localMachine;
    private final int partitionCount;
    private final HostClient hosts;
    private final FlowRegistry flows;
    private final TrafficUpdater trafficUpdater;
    private List<Integer> startingHosts;
    private boolean isSendingTraffic;

    /** Commands the hosts that {@link HostStarter} launches on each machine from {@code directory}. */
    public SoftwareNetwork(Network network, StateDirectory directory, String localMachine) throws IOException {
        this.network = network;
        this.directory = directory;
        this.localMachine = localMachine;
        wiring = new Wiring(network);
        StateDirectory.Settings settings = directory.readSettings();
        partitionCount = settings.layout().getPartitionCount();
        hosts = new HostClient(settings, wiring);
        flows = new FlowRegistry(network);
        trafficUpdater = new TrafficUpdater(hosts);
        startingHosts = hosts.listHosts();
    }

    @Override
    public synchronized int countStartingHosts() throws IOException {
        // Also loads the classes for faults on both sides, which would otherwise delay the first one.
        startingHosts = hosts.listFailingHosts(
                startingHosts, new HostCommand.SetCondition(List.of(), List.of(), Condition.UP, 0));
        return startingHosts.size();
    }

    @Override
    public long cut(Elements elements, boolean isSilent, long notBeforeNs) throws IOException {
        return setCondition(elements, isSilent ? Condition.SILENTLY_DOWN : Condition.DOWN, notBeforeNs);
    }

    @Override
    public long repair(Elements elements, long notBeforeNs) throws IOException {
        return setCondition(elements, Condition.UP, notBeforeNs);
    }

    @Override
    public synchronized void putFlows(Collection<FlowSpec> specs) {
        specs.forEach(spec -> updateTraffic(flows.putFlow(spec, LabClock.getTimeNs())));
    }

    @Override
    public synchronized void removeFlow(String flowId) {
        updateTraffic(flows.removeFlow(flowId));
    }

    @Override
    public synchronized void startTraffic(Set<String> sampledFlowIds) throws IOException {
        isSendingTraffic = true;
        flows.setSample(sampledFlowIds).forEach(trafficUpdater::addChange);
        trafficUpdater.awaitChanges();
    }

    @Override
    public synchronized void stopTraffic() throws IOException {
        isSendingTraffic = false;
        trafficUpdater.awaitChanges();
        // Partitions answer at different times, so their sum is valid only once all of them have stopped sending.
        hosts.broadcastCommand(new HostCommand.StopTraffic());
        long deadlineNs = LabClock.getTimeNs() + DRAIN_TIMEOUT_NS;
        long inFlightCount;
        while ((inFlightCount =
                        hosts.broadcastCommand(new HostCommand.StopTraffic()).getSum())
                > 0) {
            if (LabClock.getTimeNs() > deadlineNs) {
                throw new IOException(
                        inFlightCount + " packets have no outcome: they loop, or a switch host lost them");
            }
            sleepUntil(LabClock.getTimeNs() + DRAIN_POLL_INTERVAL_NS);
        }
    }

    @Override
    public void injectFrames(String switchId, String linkId, List<byte[]> frames, int framesPerSecond)
            throws IOException {
        Link link = network.getLink(linkId);
        int side = List.of(link.a(), link.b()).indexOf(switchId);
        if (side < 0) {
            throw new IllegalArgumentException("link " + linkId + " does not end at switch " + switchId);
        }
        int linkEnd = 2 * network.getLinkIndex(linkId) + side;
        HostCommand command = new HostCommand.InjectFrames(linkEnd, frames, framesPerSecond);
        hosts.sendCommands(List.of(hosts.getHostOfLinkEnd(linkEnd)), host -> command);
    }

    @Override
    public void setTransitPolicy(String domainId, TransitPolicy policy) throws IOException {
        hosts.broadcastCommand(new HostCommand.SetTransitPolicy(network.getDomainIndex(domainId), policy));
    }

    @Override
    public void collectRecordings(long endNs) throws IOException {
        sleepUntil(endNs);
        hosts.broadcastCommand(new HostCommand.FlushRecordings());
        hosts.fetchRecordings(localMachine, directory);
    }

    @Override
    public synchronized void writeEvidence(long timeZeroNs, long endNs, Path outputDirectory) throws IOException {
        Recordings recordings = new Recordings(directory, partitionCount, wiring, flows, timeZeroNs);
        recordings.writePackets(outputDirectory);
        recordings.writePaths(endNs, outputDirectory);
    }

    @Override
    public void close() {
        trafficUpdater.close();
    }

    /** Returns the earliest time among the hosts, so that a late one cannot shorten a measured reroute time. */
    private long setCondition(Elements elements, Condition condition, long notBeforeNs) throws IOException {
        HostCommand.SetCondition command = new HostCommand.SetCondition(
                elements.linkIds().stream().map(network::getLinkIndex).toList(),
                elements.switchIds().stream().map(network::getSwitchIndex).toList(),
                condition,
                Math.max(notBeforeNs, LabClock.getTimeNs() + FAULT_LEAD_NS));
        LongSummaryStatistics effectiveNs = hosts.sendCommands(listAdjacentHosts(command), host -> command);
        if (effectiveNs.getMax() > effectiveNs.getMin()) {
            LOG.warn("A host applied the fault {} us late", (effectiveNs.getMax() - effectiveNs.getMin()) / 1000);
        }
        sleepUntil(effectiveNs.getMax());
        return effectiveNs.getMin();
    }

    /** Returns the hosts of the command's switches and their neighbours, and of both ends of its links. */
    private Set<Integer> listAdjacentHosts(HostCommand.SetCondition command) {
        Set<Integer> adjacent = new TreeSet<>();
        for (int linkIndex : command.linkIndexes()) {
            adjacent.add(hosts.getHostOfLinkEnd(2 * linkIndex));
            adjacent.add(hosts.getHostOfLinkEnd(2 * linkIndex + 1));
        }
        for (int switchIndex : command.switchIndexes()) {
            adjacent.add(hosts.getHostOfSwitch(switchIndex));
            wiring.getLinkEnds(switchIndex)
                    .forEach(linkEnd -> adjacent.add(hosts.getHostOfLinkEnd(Wiring.getOppositeEnd(linkEnd))));
        }
        // A command without elements still needs an answer for its time.
        return adjacent.isEmpty() ? Set.of(0) : adjacent;
    }

    private void updateTraffic(@Nullable Traffic change) {
        if (isSendingTraffic && change != null) {
            trafficUpdater.addChange(change);
        }
    }

    private static void sleepUntil(long timeNs) throws InterruptedIOException {
        try {
            TimeUnit.NANOSECONDS.sleep(timeNs - LabClock.getTimeNs());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for the switch hosts");
        }
    }
}
