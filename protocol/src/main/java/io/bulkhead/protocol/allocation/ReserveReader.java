package io.bulkhead.protocol.allocation;

import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.ReserveBatch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Reads the requests of a {@link ReserveBatch} by index. Reading a column allocates nothing. */
public final class ReserveReader {
    private final ReserveBatch batch;
    private final long[] requestIds;
    private final int[] budgetOffsets;

    public ReserveReader(ReserveBatch batch) {
        this.batch = batch;
        requestIds = new long[batch.getFlowKeysCount()];
        budgetOffsets = new int[requestIds.length];
        long requestId = 0;
        int budgetOffset = 0;
        for (int index = 0; index < requestIds.length; index++) {
            requestId += batch.getRequestIdDeltas(index);
            requestIds[index] = requestId;
            budgetOffsets[index] = budgetOffset;
            budgetOffset += 2 * getTemplate(index).getRequest().getSidesCount();
        }
    }

    public static List<Reserve> listReserves(Commands commands) {
        ReserveReader reader = new ReserveReader(commands.getReserves());
        return IntStream.range(0, reader.getCount())
                .mapToObj(reader::createReserve)
                .toList();
    }

    public int getCount() {
        return requestIds.length;
    }

    /** Returns the indexes of the requests by rank, then the narrowest first, and otherwise in the order of the batch. */
    public int[] sortByRank() {
        long[] keys = new long[getCount()];
        Arrays.setAll(
                keys,
                index -> (long) Math.min(getRank(index), 0x7F) << 56
                        | Integer.toUnsignedLong(getBandwidthKbps(index)) << 24
                        | index);
        Arrays.sort(keys);
        int[] indexes = new int[keys.length];
        Arrays.setAll(indexes, position -> (int) keys[position] & 0xFF_FFFF);
        return indexes;
    }

    public long getFlowKey(int index) {
        return batch.getFlowKeys(index);
    }

    public long getRequestId(int index) {
        return requestIds[index];
    }

    public int getRank(int index) {
        return batch.getRanks(index);
    }

    public int getBandwidthKbps(int index) {
        return batch.getBandwidthsKbps(index);
    }

    public int getTemplateCount() {
        return batch.getTemplatesCount();
    }

    public int getTemplateIndex(int index) {
        return batch.getTemplateIndexes(index);
    }

    /** Returns the request without the values that have columns. */
    public Reserve getTemplate(int index) {
        return batch.getTemplates(getTemplateIndex(index));
    }

    public int getTargetUs(int index, int side) {
        return batch.getBudgetsUs(budgetOffsets[index] + 2 * side);
    }

    public int getLimitUs(int index, int side) {
        return batch.getBudgetsUs(budgetOffsets[index] + 2 * side + 1);
    }

    public Reserve createReserve(int index) {
        Reserve template = getTemplate(index);
        LegRequest.Builder request = template.getRequest().toBuilder().setBandwidthKbps(getBandwidthKbps(index));
        for (int side = 0; side < request.getSidesCount(); side++) {
            request.setSides(
                    side,
                    request.getSides(side).toBuilder()
                            .setTargetUs(getTargetUs(index, side))
                            .setLimitUs(getLimitUs(index, side)));
        }
        return template.toBuilder()
                .setFlowKey(getFlowKey(index))
                .setRequestId(getRequestId(index))
                .setRank(getRank(index))
                .setRequest(request)
                .build();
    }
}
