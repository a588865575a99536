package io.bulkhead.controller.parent.recovery;

import io.bulkhead.controller.parent.state.DirectionMatches;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.match.IpProtocols;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressOrBuilder;
import io.bulkhead.protocol.Orphan;
import io.bulkhead.routing.BoundaryTopology;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an ingress entry shows of its flow.
 *
 * @param packets null for a plain flow; otherwise it stands for all but the source
 */
public record EntryMatch(
        String source,
        int destinationIp,
        int protocol,
        int port,
        boolean isReverse,
        @Nullable PacketMatch packets) {
    public EntryMatch {
        if (packets != null) {
            destinationIp = 0;
            protocol = 0;
            port = 0;
            isReverse = false;
        }
    }

    public EntryMatch(IngressOrBuilder request) {
        this(
                request.getSpec().getSource(),
                request.getDestinationIp(),
                request.getSpec().getProtocolValue(),
                request.getSpec().getPort(),
                request.getReverse(),
                request.hasMatch() ? request.getMatch() : null);
    }

    public EntryMatch(Flow direction) {
        this(
                direction.getSpec().getSource(),
                direction.destination.getIp(),
                direction.getSpec().getProtocolValue(),
                direction.getSpec().getPort(),
                direction.isReverse(),
                DirectionMatches.findMatch(direction));
    }

    EntryMatch(Orphan orphan) {
        this(
                orphan.getSource(),
                orphan.getDestinationIp(),
                orphan.getProtocolValue(),
                orphan.getPort(),
                orphan.getReverse(),
                orphan.hasMatch() ? orphan.getMatch() : null);
    }

    /** Returns the match of the forward direction of {@code flow}, which is one of {@code Receivers.listFlows}. */
    static EntryMatch fromSpec(FlowSpec flow, BoundaryTopology topology) {
        EndpointEntry destination = topology.getEndpoint(flow.getDestination());
        return new EntryMatch(
                flow.getSource(),
                destination.getIp(),
                flow.getProtocolValue(),
                flow.getPort(),
                false,
                PacketMatches.resolve(flow, topology.getEndpoint(flow.getSource()), destination, false));
    }

    /** Returns the packets, of a plain flow too. */
    PacketMatch resolvePackets(EndpointEntry sourceEntry) {
        return packets != null
                ? packets
                : PacketMatch.newBuilder()
                        .addSources(Prefixes.fromIp(sourceEntry.getIp()))
                        .addDestinations(Prefixes.fromIp(destinationIp))
                        .setIpProtocol(protocol == IpProtocol.UDP_VALUE ? IpProtocols.UDP : IpProtocols.TCP)
                        .setPort(port)
                        .setIsSourcePort(isReverse)
                        .build();
    }

    /** Of two overlapping matches, returns whether one takes over the other's entry, or has its own priority. */
    boolean canCoexist(EntryMatch other) {
        return equals(other) || (packets == null && other.packets == null);
    }

    boolean hasReceiver() {
        return packets != null && packets.getReceiver() != 0;
    }

    /** Returns whether both are receivers of one stream, which have one entry and one meter at the switch. */
    boolean sharesEntry(EntryMatch other) {
        return packets != null
                && other.packets != null
                && hasReceiver()
                && other.hasReceiver()
                && source.equals(other.source)
                && packets.toBuilder()
                        .setReceiver(other.packets.getReceiver())
                        .build()
                        .equals(other.packets);
    }

    /** A message's own hash code differs between replicas. */
    @Override
    public int hashCode() {
        return Objects.hash(
                source, destinationIp, protocol, port, isReverse, packets == null ? null : packets.toByteString());
    }

    /** Returns the direction that has both the key and the match of {@code request}. */
    public static @Nullable Flow findFlow(FlowTable flows, Ingress request) {
        Flow direction = flows.findByKey(request.getFlowKey());
        return direction != null && new EntryMatch(direction).equals(new EntryMatch(request)) ? direction : null;
    }
}
