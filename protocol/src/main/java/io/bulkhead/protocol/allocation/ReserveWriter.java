package io.bulkhead.protocol.allocation;

import com.google.protobuf.ByteString;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.ReserveBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds one {@link ReserveBatch}. */
public final class ReserveWriter {
    /** Divides a shape from the options in a key. No field has the tag 0. */
    private static final ByteString SEPARATOR = ByteString.copyFrom(new byte[1]);

    private final List<Header> headers = new ArrayList<>();
    private final List<PackedRequest> requests = new ArrayList<>();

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
        headers.add(header);
        requests.add(request);
    }

    /** Does all the work, so that another thread can. */
    public ReserveBatch buildBatch() {
        ReserveBatch.Builder batch = ReserveBatch.newBuilder();
        Map<ByteString, Integer> templateIndexes = new HashMap<>(2 * requests.size());
        long lastRequestId = 0;
        for (int index = 0; index < requests.size(); index++) {
            Header header = headers.get(index);
            PackedRequest request = requests.get(index);
            batch.addFlowKeys(header.flowKey)
                    .addRequestIdDeltas(header.requestId - lastRequestId)
                    .addRanks(header.rank)
                    .addBandwidthsKbps(request.bandwidthKbps)
                    .addTemplateIndexes(addTemplate(batch, templateIndexes, header, request.shape));
            lastRequestId = header.requestId;
            for (int budgetUs : request.budgetsUs) {
                batch.addBudgetsUs(budgetUs);
            }
        }
        return batch.build();
    }

    private static int addTemplate(
            ReserveBatch.Builder batch, Map<ByteString, Integer> indexes, Header header, PackedRequest.Shape shape) {
        boolean hasOptions = !header.optionBytes.isEmpty();
        ByteString key = hasOptions ? shape.bytes.concat(SEPARATOR).concat(header.optionBytes) : shape.bytes;
        Integer index = indexes.putIfAbsent(key, batch.getTemplatesCount());
        if (index != null) {
            return index;
        }
        batch.addTemplates(
                hasOptions
                        ? header.options.toBuilder()
                                .setRequest(shape.template.getRequest())
                                .build()
                        : shape.template);
        return batch.getTemplatesCount() - 1;
    }
}
