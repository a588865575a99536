package io.bulkhead.protocol.allocation;

import com.google.protobuf.ByteString;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.ReserveBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds one {@link ReserveBatch}. */
public final class ReserveWriter {
    /** Divides a shape from the options in a key. No field has the tag 0. */
    private static final ByteString SEPARATOR = ByteString.copyFrom(new byte[1]);

    private final ReserveBatch.Builder batch = ReserveBatch.newBuilder();
    private final Map<ByteString, Integer> templateIndexes = new HashMap<>();
    private long lastRequestId;

    public static ReserveBatch packReserves(List<Reserve> reserves) {
        ReserveWriter writer = new ReserveWriter();
        for (Reserve reserve : reserves) {
            writer.addRequest(
                    new Header(reserve.toBuilder().clearRequest()), PackedRequest.packRequest(reserve.getRequest()));
        }
        return writer.buildBatch();
    }

    /** All of a {@link Reserve} but its request, which is the same for each child that one flow asks. */
    public static final class Header {
        private final long flowKey;
        private final long requestId;
        private final int rank;
        private final Reserve options;
        private final ByteString optionBytes;

        /** Changes {@code reserve}, which must have no request. */
        public Header(Reserve.Builder reserve) {
            flowKey = reserve.getFlowKey();
            requestId = reserve.getRequestId();
            rank = reserve.getRank();
            options = reserve.clearFlowKey().clearRequestId().clearRank().build();
            optionBytes = options.toByteString();
        }
    }

    public void addRequest(Header header, PackedRequest request) {
        batch.addFlowKeys(header.flowKey)
                .addRequestIdDeltas(header.requestId - lastRequestId)
                .addRanks(header.rank)
                .addBandwidthsKbps(request.bandwidthKbps)
                .addTemplateIndexes(addTemplate(header, request));
        lastRequestId = header.requestId;
        for (int budgetUs : request.budgetsUs) {
            batch.addBudgetsUs(budgetUs);
        }
    }

    private int addTemplate(Header header, PackedRequest request) {
        ByteString key = header.optionBytes.isEmpty()
                ? request.shape.bytes
                : request.shape.bytes.concat(SEPARATOR).concat(header.optionBytes);
        Integer index = templateIndexes.get(key);
        if (index == null) {
            index = batch.getTemplatesCount();
            templateIndexes.put(key, index);
            batch.addTemplates(
                    header.optionBytes.isEmpty()
                            ? request.shape.template
                            : header.options.toBuilder()
                                    .setRequest(request.shape.template.getRequest())
                                    .build());
        }
        return index;
    }

    public ReserveBatch buildBatch() {
        return batch.build();
    }
}
