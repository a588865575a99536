package io.bulkhead.simulator.cluster;

import io.bulkhead.attestation.QuorumClient;
import io.bulkhead.controller.leadership.PeerLinks;
import io.bulkhead.protocol.ControlLink;
import io.bulkhead.simulator.cluster.Group.Peers;
import io.bulkhead.simulator.runtime.Endpoint;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A replica's links for the handover policy. They carry only pings, with the delays and faults of any connection. */
final class PingLinks implements Supplier<PeerLinks> {
    private final Scheduler scheduler;
    private final Host host;
    private final Function<Peers, List<Host>> peerSource;
    private final Map<Host, Link> linksByPeer = new LinkedHashMap<>();

    PingLinks(Scheduler scheduler, Host host, Function<Peers, List<Host>> peerSource) {
        this.scheduler = scheduler;
        this.host = host;
        this.peerSource = peerSource;
    }

    @Override
    public PeerLinks get() {
        List<Link> uplinks = listLinks(Peers.PARENT);
        return new PeerLinks(
                listLinks(Peers.SWITCHES, Peers.CHILDREN),
                uplinks,
                uplinks.size() == QuorumClient.REPLICA_COUNT ? QuorumClient.QUORUM_SIZE : 1);
    }

    private List<Link> listLinks(Peers... kinds) {
        return Stream.of(kinds)
                .flatMap(kind -> peerSource.apply(kind).stream())
                .map(peer -> linksByPeer.computeIfAbsent(peer, Link::new))
                .toList();
    }

    private final class Link implements ControlLink {
        private final Host peer;
        private final Endpoint<String> endpoint;
        private long receiveCount;

        Link(Host peer) {
            this.peer = peer;
            Endpoint.Pair<String, String> ends = Endpoint.connect(scheduler, host, peer);
            endpoint = ends.client();
            endpoint.setPeerReceiver(ends.server()::send);
            endpoint.setCloseListener(() -> linksByPeer.remove(peer));
            ends.server().setPeerReceiver(answer -> receiveCount++);
        }

        @Override
        public String getPeerName() {
            return peer.toString();
        }

        @Override
        public void sendPing() {
            endpoint.send("ping");
        }

        @Override
        public long getReceiveCount() {
            return receiveCount;
        }
    }
}
