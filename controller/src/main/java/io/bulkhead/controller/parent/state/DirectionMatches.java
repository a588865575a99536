package io.bulkhead.controller.parent.state;

import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.protocol.Ingress;
import org.jspecify.annotations.Nullable;

/** The packets of one direction of a flow. The top group derives them, since a region does not know every endpoint. */
public final class DirectionMatches {
    private DirectionMatches() {}

    /** Returns null for a plain flow. */
    public static @Nullable PacketMatch findMatch(Flow direction) {
        return direction.inherited != null
                ? direction.inherited.match
                : PacketMatches.resolve(
                        direction.getSpec(), direction.source, direction.destination, direction.isReverse());
    }

    /** Returns an Ingress with the direction's key, and with what its request does not show of its match. */
    public static Ingress.Builder startIngress(Flow direction) {
        Ingress.Builder ingress = Ingress.newBuilder()
                .setFlowKey(direction.key)
                .setDestinationIp(direction.destination.getIp())
                .setReverse(direction.isReverse());
        PacketMatch match = findMatch(direction);
        return match == null ? ingress : ingress.setMatch(match);
    }
}
