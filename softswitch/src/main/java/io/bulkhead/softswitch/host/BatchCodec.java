package io.bulkhead.softswitch.host;

import io.bulkhead.softswitch.link.Fabric;
import io.bulkhead.softswitch.link.Uplink;
import io.bulkhead.softswitch.pipeline.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects one partition's traffic to each other partition into batches. A batch is the target partition, the sender's
 * partition and clock, and then items that each start with their kind.
 */
final class BatchCodec implements Uplink {
    /** With one more frame of the maximum length, a batch still fits in a datagram. */
    private static final int SEAL_LENGTH = 8 * 1024;

    private static final int TIME_OFFSET = 2 * Integer.BYTES;
    private static final byte FRAME = 0;
    private static final byte HELLO = 1;
    private static final byte ROUND_END = 2;

    /** Room for an observer to add annotations without reallocating. */
    private static final int SPARE_ANNOTATION_COUNT = 12;

    private final int localPartition;
    private final @Nullable ByteBuf[] batchesByPartition;
    private final List<ByteBuf> openBatches = new ArrayList<>();
    private final List<byte[]> sealedBatches = new ArrayList<>();

    BatchCodec(int localPartition, int partitionCount) {
        this.localPartition = localPartition;
        batchesByPartition = new ByteBuf[partitionCount];
    }

    static int getTargetPartition(byte[] batch) {
        return ByteBuffer.wrap(batch).getInt();
    }

    @Override
    public void sendFrame(int partition, int linkEnd, Frame frame, long arrivalNs) {
        ByteBuf batch = startItem(partition, FRAME).writeInt(linkEnd).writeLong(arrivalNs);
        batch.writeShort(frame.getLength()).writeBytes(frame.toByteArray());
        IntArrayList annotations = frame.getAnnotations();
        batch.writeShort(annotations == null ? 0 : annotations.size());
        for (int index = 0; annotations != null && index < annotations.size(); index++) {
            batch.writeInt(annotations.getInt(index));
        }
    }

    @Override
    public void sendHello(int partition, int linkEnd) {
        startItem(partition, HELLO).writeInt(linkEnd);
    }

    @Override
    public void sendRoundEnd(int partition) {
        startItem(partition, ROUND_END);
    }

    /** Returns the batches that were collected since the last call. */
    List<byte[]> takeBatches(long nowNs) {
        for (ByteBuf batch : openBatches) {
            if (batch.isReadable()) {
                sealBatch(batch);
            }
        }
        sealedBatches.forEach(batch -> ByteBuffer.wrap(batch).putLong(TIME_OFFSET, nowNs));
        List<byte[]> batches = List.copyOf(sealedBatches);
        sealedBatches.clear();
        return batches;
    }

    static void deliverBatch(byte[] bytes, Fabric fabric, long nowNs) {
        ByteBuffer batch = ByteBuffer.wrap(bytes).position(Integer.BYTES);
        int senderPartition = batch.getInt();
        // The clock of a sender on another machine may be ahead, which must not delay its frames.
        long clockLeadNs = Math.max(0, batch.getLong() - nowNs);
        while (batch.hasRemaining()) {
            byte kind = batch.get();
            switch (kind) {
                case FRAME -> {
                    int linkEnd = batch.getInt();
                    long arrivalNs = batch.getLong() - clockLeadNs;
                    fabric.receiveRemoteFrame(linkEnd, readFrame(bytes, batch), arrivalNs);
                }
                case HELLO -> fabric.receiveHello(batch.getInt());
                case ROUND_END -> fabric.finishHelloRound(senderPartition);
                default -> throw new IllegalArgumentException("a batch has an item of unknown kind " + kind);
            }
        }
    }

    private static Frame readFrame(byte[] bytes, ByteBuffer batch) {
        int length = batch.getShort();
        Frame frame = new Frame(bytes, batch.position(), length);
        batch.position(batch.position() + length);
        int annotationCount = batch.getShort();
        if (annotationCount > 0) {
            IntArrayList annotations = new IntArrayList(annotationCount + SPARE_ANNOTATION_COUNT);
            for (int index = 0; index < annotationCount; index++) {
                annotations.add(batch.getInt());
            }
            frame.setAnnotations(annotations);
        }
        return frame;
    }

    private ByteBuf startItem(int partition, byte kind) {
        ByteBuf batch = batchesByPartition[partition];
        if (batch == null) {
            batch = Unpooled.buffer();
            batchesByPartition[partition] = batch;
            openBatches.add(batch);
        }
        if (batch.readableBytes() >= SEAL_LENGTH) {
            sealBatch(batch);
        }
        if (!batch.isReadable()) {
            batch.writeInt(partition).writeInt(localPartition).writeLong(0);
        }
        return batch.writeByte(kind);
    }

    private void sealBatch(ByteBuf batch) {
        sealedBatches.add(ByteBufUtil.getBytes(batch));
        batch.clear();
    }
}
