package io.bulkhead.openflow;

import io.bulkhead.openflow.DataPlane.FlowMatch;

/** Identifies an entry of one switch, with its meter, in the terms of {@link DataPlane}. */
public sealed interface RuleId {
    record SegmentId(int label) implements RuleId {}

    /** A rule whose meter counts a route's packets. */
    sealed interface RouteRuleId extends RuleId {
        int boundaryPort();

        int routeLabel();
    }

    record HopId(int boundaryPort, int routeLabel) implements RouteRuleId {}

    /** The second entry of a stream's last hop, which takes its probes. */
    record StreamHopId(int boundaryPort, int routeLabel) implements RuleId {}

    record StreamId(int stream) implements RuleId {}

    /** Takes packets from an access port to the entries of a flow that is not plain. */
    record ClassifierId(FlowMatch match) implements RuleId {}

    /** Drops the TCP segments that would open a connection in a flow's reply direction. */
    record SynFilterId() implements RuleId {}

    record ExitCounterId(int boundaryPort, int routeLabel) implements RouteRuleId {}

    /** Meters the probes of one route that ends in this domain. */
    record ProbeLimitId(int boundaryPort, int routeLabel) implements RuleId {}

    /** Meters the probes of one dormant hop. */
    record DormantLimitId(int boundaryPort, int routeLabel) implements RuleId {}

    /** Samples the fragments that arrive at an access port in one VLAN, for the controller. */
    record FragmentSampleId(int switchPort) implements RuleId {}

    /** Removes the priority tag of an IP or ARP packet. */
    record PriorityTagId(int etherType) implements RuleId {}

    /** Delivers the IP packets of one queue to an endpoint or a multicast stream's receiver, with that queue's mark. */
    record DeliveryQueueId(int endpointOrStream, int queueId) implements RuleId {}

    /** Samples the link tokens that arrive at access ports, for the controller. */
    record StrayTokenSampleId() implements RuleId {}

    /** Returns a neighbouring switch's loopback tokens. */
    record LoopbackId() implements RuleId {}

    record IngressId(FlowMatch match, long version) implements RuleId {}

    /** Admits the frames of one queue from an interior port, or all its other frames if {@code queueId} is 0. */
    record InteriorPortId(int switchPort, int queueId) implements RuleId {}
}
