package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.dataplane.FlowRegistry.Traffic;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.host.HostLayout;
import io.bulkhead.softswitch.link.Condition;
import io.bulkhead.softswitch.link.Wiring;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An {@link EmulatedNetwork} of software switches in {@link LabSwitchHost} processes. */
public final class SoftwareNetwork implements EmulatedNetwork {
    private static final Logger LOG = LoggerFactory.getLogger(SoftwareNetwork.class);

    /** A fault is scheduled this far ahead, so that every partition has it in time. */
    private static final long FAULT_LEAD_NS = 40_000_000;

    private static final long DRAIN_TIMEOUT_NS = 30_000_000_000L;
    private static final long DRAIN_POLL_INTERVAL_NS = 10_000_000;

    private final Network network;
    private final StateDirectory directory;
    private final int partitionCount;
    private final HostClient hosts;
    private final FlowRegistry flows;
    private final TrafficUpdater trafficUpdater;
    private boolean isSendingTraffic;

    private SoftwareNetwork(Network network, StateDirectory directory) throws IOException {
        this.network = network;
        this.directory = directory;
        StateDirectory.Settings settings = directory.readSettings();
        partitionCount = settings.layout().getPartitionCount();
        hosts = new HostClient(directory, settings);
        flows = new FlowRegistry(network);
        trafficUpdater = new TrafficUpdater(hosts);
        // Loads the classes for faults on both sides, which would otherwise delay the first one.
        hosts.broadcastCommand(new HostCommand.SetCondition(List.of(), List.of(), Condition.UP, 0));
    }

    /** Launches the switch hosts, which keep their settings and recordings in {@code stateDirectory}. */
    public static EmulatedNetwork start(
            Path deploymentDirectory,
            Network network,
            SwitchLimits limits,
            Path stateDirectory,
            ProcessLauncher launcher)
            throws IOException {
        return start(deploymentDirectory, network, HostStarter.chooseLayout(network), limits, stateDirectory, launcher);
    }

    static EmulatedNetwork start(
            Path deploymentDirectory,
            Network network,
            HostLayout layout,
            SwitchLimits limits,
            Path stateDirectory,
            ProcessLauncher launcher)
            throws IOException {
        StateDirectory directory = new StateDirectory(stateDirectory);
        HostStarter.startHosts(deploymentDirectory, network, layout, limits, directory, launcher);
        return new SoftwareNetwork(network, directory);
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
    public synchronized void startTraffic(long seed) throws IOException {
        isSendingTraffic = true;
        flows.selectSample(seed).forEach(trafficUpdater::addChange);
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
        hosts.broadcastCommand(
                new HostCommand.InjectFrames(2 * network.getLinkIndex(linkId) + side, frames, framesPerSecond));
    }

    @Override
    public void setTransitPolicy(String domainId, TransitPolicy policy) throws IOException {
        hosts.broadcastCommand(new HostCommand.SetTransitPolicy(network.getDomainIndex(domainId), policy));
    }

    @Override
    public synchronized void writeEvidence(long timeZeroNs, long endNs, Path outputDirectory) throws IOException {
        sleepUntil(endNs);
        hosts.broadcastCommand(new HostCommand.FlushRecordings());
        Recordings recordings = new Recordings(directory, partitionCount, new Wiring(network), flows, timeZeroNs);
        recordings.writePackets(outputDirectory);
        recordings.writePaths(endNs, outputDirectory);
    }

    @Override
    public void close() {
        trafficUpdater.close();
    }

    /** Returns the earliest time among the partitions, so that a late one cannot shorten a measured reroute time. */
    private long setCondition(Elements elements, Condition condition, long notBeforeNs) throws IOException {
        LongSummaryStatistics effectiveNs = hosts.broadcastCommand(new HostCommand.SetCondition(
                elements.linkIds().stream().map(network::getLinkIndex).toList(),
                elements.switchIds().stream().map(network::getSwitchIndex).toList(),
                condition,
                Math.max(notBeforeNs, LabClock.getTimeNs() + FAULT_LEAD_NS)));
        if (effectiveNs.getMax() > effectiveNs.getMin()) {
            LOG.warn("A partition applied the fault {} us late", (effectiveNs.getMax() - effectiveNs.getMin()) / 1000);
        }
        sleepUntil(effectiveNs.getMax());
        return effectiveNs.getMin();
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
