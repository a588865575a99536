package io.bulkhead.softswitch.host;

import io.bulkhead.softswitch.link.Fabric;
import io.bulkhead.softswitch.link.Uplink;
import io.bulkhead.softswitch.pipeline.Frame;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects one partition's traffic to the others during a step. Only that for other hosts is encoded. */
final class Outbox implements Uplink {
    private final int localPartition;
    private final Int2ObjectMap<Partition> hostPartitions;
    private final BatchCodec codec;
    private final Consumer<List<byte[]>> remoteSender;
    private final @Nullable LocalBatch[] batchesByPartition;
    private final IntArrayList openPartitions = new IntArrayList();

    private record LocalBatch(List<Consumer<Fabric>> items) implements Consumer<Fabric> {
        @Override
        public void accept(Fabric fabric) {
            items.forEach(item -> item.accept(fabric));
        }
    }

    /** {@code hostPartitions} has the partitions of this host, by index, once they run. */
    Outbox(
            int localPartition,
            int partitionCount,
            Int2ObjectMap<Partition> hostPartitions,
            Consumer<List<byte[]>> remoteSender) {
        this.localPartition = localPartition;
        this.hostPartitions = hostPartitions;
        this.remoteSender = remoteSender;
        codec = new BatchCodec(localPartition, partitionCount);
        batchesByPartition = new LocalBatch[partitionCount];
    }

    @Override
    public void sendFrame(int partition, int linkEnd, Frame frame, long arrivalNs) {
        if (hostPartitions.containsKey(partition)) {
            addItem(partition, fabric -> fabric.receiveRemoteFrame(linkEnd, frame, arrivalNs));
        } else {
            codec.sendFrame(partition, linkEnd, frame, arrivalNs);
        }
    }

    @Override
    public void sendHello(int partition, int linkEnd) {
        if (hostPartitions.containsKey(partition)) {
            addItem(partition, fabric -> fabric.receiveHello(linkEnd));
        } else {
            codec.sendHello(partition, linkEnd);
        }
    }

    @Override
    public void sendRoundEnd(int partition) {
        if (hostPartitions.containsKey(partition)) {
            addItem(partition, fabric -> fabric.finishHelloRound(localPartition));
        } else {
            codec.sendRoundEnd(partition);
        }
    }

    void sendBatches(long nowNs) {
        for (int index = 0; index < openPartitions.size(); index++) {
            int partition = openPartitions.getInt(index);
            hostPartitions.get(partition).receiveBatch(Objects.requireNonNull(batchesByPartition[partition]), nowNs);
            batchesByPartition[partition] = null;
        }
        openPartitions.clear();
        List<byte[]> remoteBatches = codec.takeBatches(nowNs);
        if (!remoteBatches.isEmpty()) {
            remoteSender.accept(remoteBatches);
        }
    }

    private void addItem(int partition, Consumer<Fabric> item) {
        LocalBatch batch = batchesByPartition[partition];
        if (batch == null) {
            batch = new LocalBatch(new ArrayList<>());
            batchesByPartition[partition] = batch;
            openPartitions.add(partition);
        }
        batch.items.add(item);
    }
}
