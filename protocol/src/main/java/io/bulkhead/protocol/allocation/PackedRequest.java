package io.bulkhead.protocol.allocation;

import com.google.protobuf.ByteString;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.Reserve;

/**
 * A {@link LegRequest}, divided into the shape that many flows share and the numbers that they do not. A worker should
 * create it, so that the controller's thread only compares bytes.
 */
public final class PackedRequest {
    /** An encoded {@link Reserve} that has only the request, without its bandwidth, targets and limits. */
    final ByteString shape;

    final int bandwidthKbps;
    final int[] budgetsUs;

    /** @param budgetsUs the target and the limit of each side */
    PackedRequest(ByteString shape, int bandwidthKbps, int[] budgetsUs) {
        // The hash is memoized.
        int unused = shape.hashCode();
        this.shape = shape;
        this.bandwidthKbps = bandwidthKbps;
        this.budgetsUs = budgetsUs;
    }

    static PackedRequest packRequest(LegRequest request) {
        LegRequest.Builder shape = request.toBuilder().clearBandwidthKbps();
        for (int index = 0; index < request.getSidesCount(); index++) {
            shape.setSides(
                    index, request.getSides(index).toBuilder().clearTargetUs().clearLimitUs());
        }
        return new PackedRequest(
                Reserve.newBuilder().setRequest(shape).build().toByteString(),
                request.getBandwidthKbps(),
                listBudgetsUs(request));
    }

    public LegRequest unpackRequest() {
        return unpackRequest(ReserveReader.parseTemplate(shape).getRequest(), bandwidthKbps, budgetsUs);
    }

    static LegRequest unpackRequest(LegRequest shape, int bandwidthKbps, int[] budgetsUs) {
        LegRequest.Builder request = shape.toBuilder().setBandwidthKbps(bandwidthKbps);
        for (int side = 0; side < shape.getSidesCount(); side++) {
            request.setSides(
                    side,
                    shape.getSides(side).toBuilder()
                            .setTargetUs(budgetsUs[2 * side])
                            .setLimitUs(budgetsUs[2 * side + 1]));
        }
        return request.build();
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
