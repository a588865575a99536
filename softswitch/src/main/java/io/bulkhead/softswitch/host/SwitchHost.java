package io.bulkhead.softswitch.host;

import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.SwitchesConfig;
import io.bulkhead.softswitch.link.Fabric;
import io.bulkhead.softswitch.link.FabricObserver;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.Credentials;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs one host's share of a network's switches, each connected to every controller of its domain. */
public final class SwitchHost implements AutoCloseable {
    private static final long TICK_NS = 1_000_000;

    /** A lone switch has few frames in each step, and every step sends a datagram to each neighbour. */
    private static final long SINGLE_SWITCH_TICK_NS = 3_000_000;

    private final SwitchHostConfig config;
    private final LongSupplier clock;
    private final HostSchedule schedule;
    private final EventLoopGroup threads;
    private final Int2ObjectMap<Partition> partitions = new Int2ObjectLinkedOpenHashMap<>();
    private final List<Credentials> credentials = new ArrayList<>();
    private @Nullable Tunnels tunnels;

    private SwitchHost(SwitchHostConfig config, LongSupplier clock) {
        this.config = config;
        this.clock = clock;
        schedule = new HostSchedule(clock);
        // The tunnels share a single partition's thread, or have an extra one, which Netty starts only if they exist.
        int partitionCount = config.layout().threadsPerHost();
        threads = new MultiThreadIoEventLoopGroup(
                partitionCount == 1 ? 1 : partitionCount + 1,
                // A real switch does not wait for its controllers' cores. This is niceness -4, if the process may set
                // that.
                new DefaultThreadFactory("switch", Thread.MAX_PRIORITY),
                NioIoHandler.newFactory());
    }

    /**
     * Returns once the switches forward; they connect to their controllers in the background.
     *
     * @param clock monotonic nanoseconds
     * @param observerFactory returns the observer for a partition index
     */
    public static SwitchHost start(
            SwitchHostConfig config, LongSupplier clock, IntFunction<FabricObserver> observerFactory)
            throws IOException {
        SwitchHost host = new SwitchHost(config, clock);
        try {
            host.createPartitions(observerFactory);
            host.startPartitions();
            return host;
        } catch (IOException | RuntimeException e) {
            host.close();
            throw e;
        }
    }

    public List<Partition> getPartitions() {
        return List.copyOf(partitions.values());
    }

    /**
     * Runs {@code task} on each partition's thread, at one time of all their fabrics. Returns that time, which is later than
     * {@code notBeforeNs} only if that has passed.
     */
    public long scheduleInAllPartitions(long notBeforeNs, Consumer<Partition> task) {
        long timeNs = schedule.addTask(notBeforeNs, task);
        partitions.values().forEach(partition -> partition.getEventLoop().execute(partition::runTick));
        return timeNs;
    }

    /** Blocks until {@link #close} has stopped the threads. */
    public void awaitTermination() throws InterruptedException {
        threads.terminationFuture().await();
    }

    @Override
    public void close() {
        if (tunnels != null) {
            tunnels.close();
        }
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        credentials.forEach(Credentials::close);
    }

    private void createPartitions(IntFunction<FabricObserver> observerFactory) {
        HostLayout layout = config.layout();
        long tickNs = layout.hasPartitionPerSwitch(config.wiring()) ? SINGLE_SWITCH_TICK_NS : TICK_NS;
        int[] partitionBySwitch = layout.assignSwitches(config.wiring());
        for (int index = 0; index < layout.getPartitionCount(); index++) {
            if (layout.getHostOfPartition(index) == config.hostIndex()) {
                Outbox outbox = new Outbox(index, layout.getPartitionCount(), partitions, this::sendRemoteBatches);
                Fabric fabric = new Fabric(
                        config.wiring(),
                        new Fabric.Scope(index, partitionBySwitch),
                        config.limits(),
                        outbox,
                        observerFactory.apply(index),
                        clock.getAsLong());
                partitions.put(
                        index,
                        new Partition(index, tickNs, threads.next(), clock, fabric, outbox, schedule.new Reader()));
            }
        }
    }

    private void startPartitions() throws IOException {
        if (config.layout().addresses().size() > 1) {
            tunnels = new Tunnels(config, threads.next(), this::receiveBatch);
            tunnels.startReceiving();
        }
        for (Partition partition : partitions.values()) {
            for (int domain = 0; domain < config.wiring().getNetwork().domains().size(); domain++) {
                connectDomain(partition, domain);
            }
            partition.getEventLoop().execute(partition::runTick);
        }
    }

    private void connectDomain(Partition partition, int domainIndex) throws IOException {
        Wiring wiring = config.wiring();
        int[] switchIndexes = IntStream.range(0, wiring.getNetwork().switches().size())
                .filter(index -> wiring.getDomainOfSwitch(index) == domainIndex
                        && partition.getFabric().hasSwitch(index))
                .toArray();
        if (switchIndexes.length == 0) {
            return;
        }
        String domain = wiring.getNetwork().domains().get(domainIndex).id();
        ProcessDirectory directory = config.deployment().getProcess(ProcessNames.getSwitchesName(domain));
        Credentials domainCredentials = directory.loadCredentials();
        credentials.add(domainCredentials);
        SslContext sslContext = domainCredentials.createClientContext(peer -> peer.isControllerOf(domain));
        for (Address address : directory.readConfig(SwitchesConfig.class).controllers()) {
            ControllerDialer dialer = new ControllerDialer(partition.getEventLoop(), address, sslContext);
            partition.getEventLoop().execute(() -> {
                for (int switchIndex : switchIndexes) {
                    partition.addConnection(switchIndex, dialer);
                }
            });
        }
    }

    private void sendRemoteBatches(List<byte[]> batches) {
        Objects.requireNonNull(tunnels).sendBatches(batches);
    }

    private void receiveBatch(byte[] batch) {
        int index = BatchCodec.getTargetPartition(batch);
        Partition target = partitions.get(index);
        if (target == null) {
            throw new IllegalArgumentException(
                    "received frames for partition " + index + ", which is on another host; the hosts' layouts differ");
        }
        target.receiveBatch(fabric -> BatchCodec.deliverBatch(batch, fabric, clock.getAsLong()), clock.getAsLong());
    }
}
