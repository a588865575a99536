package io.bulkhead.lab.dataplane.replay;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.match.SampleFrame;
import io.bulkhead.model.network.Network;
import java.nio.ByteBuffer;
import java.util.Base64;

/**
 * What a flow matches. {@code source} and {@code destination} are indexes in the network's endpoints.
 *
 * @param match a result of {@link PacketMatches#extractMatch}, in Base64, since the switch hosts get this record as JSON
 * @param receiver a result of {@link Receivers#getTag}
 */
public record FlowHeaders(int source, int destination, String match, long receiver) {
    /** The last bytes of a frame, which a sender may overwrite with a packet's number. */
    public static final int TRAILER_LENGTH = 6;

    public static FlowHeaders of(FlowSpec direction, Network network) {
        return new FlowHeaders(
                network.getEndpointIndex(direction.getSource()),
                network.getEndpointIndex(direction.getDestination()),
                Base64.getEncoder()
                        .encodeToString(PacketMatches.extractMatch(direction).toByteArray()),
                Receivers.getTag(direction));
    }

    /** Returns a hash of all but the trailer, by which a receiver checks {@code frame}. */
    public static int hashFrame(ByteBuffer frame) {
        return frame.slice(0, frame.limit() - TRAILER_LENGTH).hashCode();
    }

    /** Twenty of these frames a second, with two labels, are 11 kbit/s and fit the smallest reservations. */
    public SampleFrame createSample(Network network, boolean isReply) {
        try {
            return new SampleFrame(
                    FlowSpec.parseFrom(Base64.getDecoder().decode(match)),
                    isReply,
                    network.endpoints().get(source),
                    network.endpoints().get(destination));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("match=" + match + " is not a FlowSpec", e);
        }
    }
}
