package io.bulkhead.softswitch.link;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;

/**
 * BFD-style detection of silent failures. In each round every link end sends a hello, which only a working link
 * delivers. A hello counts as missed when the <em>sender's</em> round ends without it, not when the receiver's timer
 * expires. So a sender or receiver that is paused or starved delays detection, but never takes a link down.
 */
final class LivenessDetector {
    static final long ROUND_INTERVAL_NS = 100_000_000;

    /** A partition that ends no round during this many of ours (30 s) is dead rather than starved. */
    static final int MAX_SILENT_ROUND_COUNT = 300;

    /** The local link ends whose other end is in one partition. */
    private static final class Neighbour {
        final List<LinkEnd> linkEnds = new ArrayList<>();
        int silentRoundCount;
    }

    private final Int2ObjectMap<Neighbour> neighbours = new Int2ObjectAVLTreeMap<>();
    private final int localPartition;
    private final Uplink uplink;

    LivenessDetector(int localPartition, Uplink uplink) {
        this.localPartition = localPartition;
        this.uplink = uplink;
    }

    void addLinkEnd(LinkEnd linkEnd) {
        neighbours
                .computeIfAbsent(linkEnd.peerPartition, partition -> new Neighbour())
                .linkEnds
                .add(linkEnd);
    }

    void runRound() {
        for (Int2ObjectMap.Entry<Neighbour> entry : neighbours.int2ObjectEntrySet()) {
            Neighbour neighbour = entry.getValue();
            neighbour.linkEnds.forEach(this::sendHello);
            if (entry.getIntKey() == localPartition) {
                finishRound(localPartition);
                continue;
            }
            uplink.sendRoundEnd(entry.getIntKey());
            if (++neighbour.silentRoundCount > MAX_SILENT_ROUND_COUNT) {
                neighbour.linkEnds.forEach(LinkEnd::finishHelloRound);
            }
        }
    }

    void finishRound(int partition) {
        Neighbour neighbour = neighbours.get(partition);
        if (neighbour != null) {
            neighbour.silentRoundCount = 0;
            neighbour.linkEnds.forEach(LinkEnd::finishHelloRound);
        }
    }

    private void sendHello(LinkEnd linkEnd) {
        if (!linkEnd.isOperating()) {
            return;
        }
        if (linkEnd.peer != null) {
            linkEnd.peer.receiveHello();
        } else {
            uplink.sendHello(linkEnd.peerPartition, Wiring.getOppositeEnd(linkEnd.id));
        }
    }
}
