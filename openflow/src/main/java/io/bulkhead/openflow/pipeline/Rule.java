package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;

/** The compact form of one flow entry. {@link Pipeline} expands it only when it is sent or compared. */
sealed interface Rule {
    enum Kind {
        SEGMENT,
        HOP,
        EXIT_COUNTER,
        ACTIVE_INGRESS,
        STANDBY_INGRESS
    }

    /** Rules of one switch with equal keys are the same flow entry. */
    record Key(Kind kind, int port, long selector) {
        static Key ofSegment(int label) {
            return new Key(Kind.SEGMENT, 0, label);
        }

        static Key ofIngress(Kind kind, FlowMatch match) {
            long selector =
                    (long) match.destinationIp() << 32 | (long) match.protocol().getNumber() << 16 | match.port();
            return new Key(kind, match.sourceEndpoint(), selector);
        }
    }

    /** A rule with a meter, which is created and deleted with it. */
    sealed interface Metered extends Rule {
        int meterId();
    }

    /** A rule whose meter counts the packets of one route at one boundary port. */
    sealed interface Counted extends Metered {
        int boundaryPort();

        int routeLabel();
    }

    record Segment(int label, int nextLabel, int outPort) implements Rule {}

    record Hop(int boundaryPort, int routeLabel, int meterId, LegStart start) implements Counted {}

    record ExitCounter(int boundaryPort, int routeLabel, int meterId) implements Counted {}

    record Ingress(FlowMatch match, boolean isActive, int meterId, IngressEntry entry) implements Metered {}
}
