package io.bulkhead.protocol.allocation;

import com.google.protobuf.ByteString;
import io.bulkhead.protocol.LegRequest;

/**
 * A {@link LegRequest}, divided into the shape that many flows share and the numbers that they do not. A worker should
 * create it, so that the controller's thread only compares bytes.
 */
public final class PackedRequest {
    final LegRequest shape;
    final ByteString shapeBytes;
    final int bandwidthKbps;

    /** The target and the limit of each side. */
    final int[] budgetsUs;

    public PackedRequest(LegRequest request) {
        bandwidthKbps = request.getBandwidthKbps();
        budgetsUs = listBudgetsUs(request);
        LegRequest.Builder builder = request.toBuilder().clearBandwidthKbps();
        for (int index = 0; index < request.getSidesCount(); index++) {
            builder.setSides(
                    index, request.getSides(index).toBuilder().clearTargetUs().clearLimitUs());
        }
        shape = builder.build();
        shapeBytes = shape.toByteString();
        // The hash is memoized.
        int unused = shapeBytes.hashCode();
    }

    static int[] listBudgetsUs(LegRequest request) {
        int[] budgetsUs = new int[2 * request.getSidesCount()];
        for (int side = 0; side < request.getSidesCount(); side++) {
            budgetsUs[2 * side] = request.getSides(side).getTargetUs();
            budgetsUs[2 * side + 1] = request.getSides(side).getLimitUs();
        }
        return budgetsUs;
    }
}
