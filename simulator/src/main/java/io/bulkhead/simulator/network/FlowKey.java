package io.bulkhead.simulator.network;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.match.PacketMatches;
import java.util.List;

/**
 * The match of one direction of a flow, which is how the switches know it. A reply has the port as its source.
 *
 * @param match a result of {@link PacketMatches#extractMatch}
 * @param receiver a result of {@link Receivers#getTag}
 */
public record FlowKey(String source, String destination, FlowSpec match, boolean isReply, long receiver) {
    public static FlowKey of(FlowSpec spec) {
        return of(spec, false);
    }

    private static FlowKey of(FlowSpec direction, boolean isReply) {
        return new FlowKey(
                direction.getSource(),
                direction.getDestination(),
                PacketMatches.extractMatch(direction),
                isReply,
                Receivers.getTag(direction));
    }

    /** Returns the key of each direction, the forward one first. */
    public static List<FlowKey> listKeys(FlowSpec spec) {
        return spec.getBidirectional()
                ? List.of(of(spec), of(PacketMatches.reverseSpec(spec), true))
                : List.of(of(spec));
    }
}
