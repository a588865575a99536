package io.bulkhead.controller.leadership;

import io.bulkhead.protocol.ControlLink;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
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
        Set<String> peerNames = new HashSet<>(2 * downlinks.size());
        for (ControlLink link : downlinks) {
            if (isWorking.test(link)) {
                peerNames.add(link.getPeerName());
            }
        }
        return new Reachability(
                peerNames.size(), uplinks.stream().filter(isWorking).count() >= uplinkQuorum);
    }
}
