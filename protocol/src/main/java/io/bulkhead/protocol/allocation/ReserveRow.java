package io.bulkhead.protocol.allocation;

import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.Reserve;

/**
 * One request of a batch: its values of the columns, and the template that has all else.
 *
 * @param budgetsUs the target and the limit of each side
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ReserveRow(long flowKey, long requestId, int rank, int bandwidthKbps, int[] budgetsUs, Reserve template) {
    public static ReserveRow fromRequest(LegRequest request) {
        return new ReserveRow(
                0,
                0,
                0,
                request.getBandwidthKbps(),
                PackedRequest.listBudgetsUs(request),
                Reserve.newBuilder().setRequest(request).build());
    }

    /** Its bandwidth, targets and limits are not those of this row. */
    public LegRequest getShape() {
        return template.getRequest();
    }

    public int getTargetUs(int side) {
        return budgetsUs[2 * side];
    }

    public int getLimitUs(int side) {
        return budgetsUs[2 * side + 1];
    }

    /** Returns whether the request takes capacity that real flows could use. */
    public boolean isReal() {
        return template.getPlan() == 0 && !template.getDryRun();
    }

    public Reserve toReserve() {
        return template.toBuilder()
                .setFlowKey(flowKey)
                .setRequestId(requestId)
                .setRank(rank)
                .setRequest(PackedRequest.unpackRequest(getShape(), bandwidthKbps, budgetsUs))
                .build();
    }
}
