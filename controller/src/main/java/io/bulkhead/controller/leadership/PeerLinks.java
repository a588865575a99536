package io.bulkhead.controller.leadership;

import io.bulkhead.protocol.ControlLink;
import java.util.Collection;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A replica's open connections to the tiers below and above it.
 *
 * @param downlinks to its switches, or to the replicas of its children
 * @param uplinkQuorum how many of {@code uplinks} a session with the parent needs
 */
public record PeerLinks(
        Collection<? extends ControlLink> downlinks, Collection<? extends ControlLink> uplinks, int uplinkQuorum) {
    Stream<ControlLink> streamAll() {
        return Stream.concat(downlinks.stream(), uplinks.stream());
    }

    Reachability computeReachability(Predicate<ControlLink> isWorking) {
        long peerCount = downlinks.stream()
                .filter(isWorking)
                .map(ControlLink::getPeerName)
                .distinct()
                .count();
        return new Reachability(
                (int) peerCount, uplinks.stream().filter(isWorking).count() >= uplinkQuorum);
    }
}
