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
    private final ReserveBatch.Builder batch = ReserveBatch.newBuilder();
    private final Map<ByteString, Integer> templateIndexes = new HashMap<>();
    private long lastRequestId;

    /** Of the requests that are packed. */
    private ReserveBatch packed = ReserveBatch.getDefaultInstance();

    // The requests that no packing task has taken.
    private List<Header> headers = new ArrayList<>();
    private List<PackedRequest> requests = new ArrayList<>();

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

        private final ByteString optionBytes;

        /** Changes {@code reserve}, which must have no request. */
        public Header(Reserve.Builder reserve) {
            flowKey = reserve.getFlowKey();
            requestId = reserve.getRequestId();
            rank = reserve.getRank();
            optionBytes =
                    reserve.clearFlowKey().clearRequestId().clearRank().build().toByteString();
        }
    }

    public void addRequest(Header header, PackedRequest request) {
        headers.add(header);
        requests.add(request);
    }

    /**
     * Returns a task for any thread that packs the requests so far. Requests may be added while it runs, but it must finish
     * before the next such task starts, and before {@link #buildBatch}.
     */
    public Runnable createPackingTask() {
        List<Header> takenHeaders = headers;
        List<PackedRequest> takenRequests = requests;
        headers = new ArrayList<>();
        requests = new ArrayList<>();
        return () -> {
            for (int index = 0; index < takenRequests.size(); index++) {
                packRequest(takenHeaders.get(index), takenRequests.get(index));
            }
            if (!takenRequests.isEmpty()) {
                packed = batch.build();
                // The size is memoized, while the templates are in this core's cache.
                int unused = packed.getSerializedSize();
            }
        };
    }

    public ReserveBatch buildBatch() {
        createPackingTask().run();
        return packed;
    }

    private void packRequest(Header header, PackedRequest request) {
        batch.addFlowKeys(header.flowKey)
                .addRequestIdDeltas(header.requestId - lastRequestId)
                .addRanks(header.rank)
                .addBandwidthsKbps(request.bandwidthKbps)
                .addTemplateIndexes(addTemplate(header, request.shape));
        lastRequestId = header.requestId;
        for (int budgetUs : request.budgetsUs) {
            batch.addBudgetsUs(budgetUs);
        }
    }

    private int addTemplate(Header header, ByteString shape) {
        // Two encoded messages in sequence are their merge.
        ByteString template = shape.concat(header.optionBytes);
        Integer index = templateIndexes.putIfAbsent(template, batch.getTemplatesCount());
        if (index != null) {
            return index;
        }
        batch.addTemplates(template);
        return batch.getTemplatesCount() - 1;
    }
}
