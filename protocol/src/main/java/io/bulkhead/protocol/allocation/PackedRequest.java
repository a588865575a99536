package io.bulkhead.protocol.allocation;

import com.google.protobuf.ByteString;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.SideRequest;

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
        budgetsUs = new int[2 * request.getSidesCount()];
        LegRequest.Builder builder = request.toBuilder().clearBandwidthKbps();
        for (int index = 0; index < request.getSidesCount(); index++) {
            SideRequest side = request.getSides(index);
            budgetsUs[2 * index] = side.getTargetUs();
            budgetsUs[2 * index + 1] = side.getLimitUs();
            builder.setSides(index, side.toBuilder().clearTargetUs().clearLimitUs());
        }
        shape = builder.build();
        shapeBytes = shape.toByteString();
        // The hash is memoized.
        int unused = shapeBytes.hashCode();
    }
}
