package io.bulkhead.controller.parent.state;

import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.Inheritance;
import io.bulkhead.routing.BoundaryTopology;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a region knows of one flow beyond what the top group would: its dealings with its parent. */
public final class InheritedFlow {
    final int depth;
    final boolean isReverse;
    final @Nullable PacketMatch match;

    /** The latest Ingress of the parent that has taken effect. The flow's own epoch counts those to the child. */
    public long epoch;

    /** The region routes the flow whenever it lacks compliant paths. */
    public boolean isDelegated;

    /** The parent has a hold for the flow, or is asking for one. */
    public boolean isHeld;

    /** Paths from the parent that wait for the child's answer to an earlier Ingress. */
    public @Nullable Ingress pendingOffer;

    /** The status that the parent has, if it is known to have one. */
    public @Nullable IngressStatus reportedStatus;

    /** The region has lost state, so the request and {@link #epoch} may be old until a FlowAssignment replaces them. */
    public boolean needsAssignment;

    /** The parent has recognized a child's entry as this flow's, and not that of another with the same match. */
    public boolean ownsAdoptedEntry;

    /** The parent has yet to hear that the ingress switch of this deleted flow is fenced. */
    public boolean needsFenceReport;

    public boolean needsReview;

    private List<Long> formerKeys;

    private InheritedFlow(int depth, Inheritance record) {
        this.depth = depth;
        isReverse = record.getReverse();
        match = record.hasMatch() ? record.getMatch() : null;
        epoch = record.getEpoch();
        isDelegated = record.getDelegated();
        formerKeys = List.copyOf(record.getFormerKeysList());
    }

    /** Returns the keys that a restored parent has replaced, under which the source may still have the flow. */
    public List<Long> getFormerKeys() {
        return formerKeys;
    }

    public void addFormerKey(long key) {
        formerKeys =
                Stream.concat(formerKeys.stream(), Stream.of(key)).distinct().toList();
    }

    /** The source of {@code spec} must be in the region. */
    static Flow createFlow(BoundaryTopology topology, long key, FlowSpec spec, Inheritance record) {
        EndpointEntry destination = topology.findEndpoint(spec.getDestination());
        if (destination == null) {
            destination = EndpointEntry.newBuilder()
                    .setNumber(-1)
                    .setDomain(topology.getOutsideDomain())
                    .setIp(record.getDestinationIp())
                    .build();
        }
        Flow flow = new Flow(key, spec, topology.getEndpoint(spec.getSource()), destination);
        flow.inherited = new InheritedFlow(topology.getInventory().getDepth(), record);
        return flow;
    }

    boolean permitsRouting() {
        return isDelegated && !isHeld && pendingOffer == null;
    }

    Inheritance toRecord(EndpointEntry destination) {
        Inheritance.Builder record = Inheritance.newBuilder()
                .setEpoch(epoch)
                .setDelegated(isDelegated)
                .setReverse(isReverse)
                .addAllFormerKeys(formerKeys)
                .setDestinationIp(destination.getIp());
        return (match == null ? record : record.setMatch(match)).build();
    }
}
