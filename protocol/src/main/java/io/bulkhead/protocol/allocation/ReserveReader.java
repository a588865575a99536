package io.bulkhead.protocol.allocation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.ReserveBatch;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Reads the requests of a {@link ReserveBatch}. */
public final class ReserveReader {
    private static final Comparator<ReserveRow> GRANT_ORDER = Comparator.comparingLong(
            row -> (long) row.rank() << Integer.SIZE | Integer.toUnsignedLong(row.bandwidthKbps()));

    private ReserveReader() {}

    /** Returns the requests in the order of the batch. */
    public static List<Reserve> listReserves(Commands commands) {
        return readRows(commands.getReserves()).stream()
                .map(ReserveRow::toReserve)
                .toList();
    }

    /** Returns the requests by rank, then the narrowest first, and otherwise in the order of the batch. */
    public static List<ReserveRow> readRowsByRank(ReserveBatch batch) {
        List<ReserveRow> rows = readRows(batch);
        rows.sort(GRANT_ORDER);
        return rows;
    }

    /** Only a parent writes templates, and a child trusts it. */
    static Reserve parseTemplate(ByteString bytes) {
        try {
            return Reserve.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<ReserveRow> readRows(ReserveBatch batch) {
        List<ReserveRow> rows = new ArrayList<>(batch.getFlowKeysCount());
        List<Reserve> templates = batch.getTemplatesList().stream()
                .map(ReserveReader::parseTemplate)
                .toList();
        long requestId = 0;
        int budgetIndex = 0;
        for (int index = 0; index < batch.getFlowKeysCount(); index++) {
            requestId += batch.getRequestIdDeltas(index);
            Reserve template = templates.get(batch.getTemplateIndexes(index));
            int[] budgetsUs = new int[2 * template.getRequest().getSidesCount()];
            for (int position = 0; position < budgetsUs.length; position++) {
                budgetsUs[position] = batch.getBudgetsUs(budgetIndex++);
            }
            rows.add(new ReserveRow(
                    batch.getFlowKeys(index),
                    requestId,
                    batch.getRanks(index),
                    batch.getBandwidthsKbps(index),
                    budgetsUs,
                    template));
        }
        return rows;
    }
}
