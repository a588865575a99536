package io.bulkhead.model.match;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.network.Addresses;
import java.util.Set;

/**
 * The error of a request whose packets another flow has. The narrower flow could take precedence in a switch, but while it
 * is refused or rerouted, its packets would then use the wider flow's path and reservation.
 */
public final class MatchConflicts {
    /** The fields that an error can name. */
    public static final Set<String> FIELDS = Set.of("port", "protocol", "allow_fragments", "ethernet");

    private MatchConflicts() {}

    /**
     * Returns the error of a put of {@code spec}.
     *
     * @param selector the part of {@code spec} that overlaps {@code other}
     * @param location follows the ID of {@code other}
     */
    public static InvalidFieldException createError(FlowSpec spec, Selector selector, FlowSpec other, String location) {
        String subject = "flow " + other.getId() + location;
        if (spec.hasEthernet()) {
            return new InvalidFieldException(
                    "ethernet",
                    Addresses.formatMac(spec.getEthernet().getDestinationMac()),
                    subject + " takes the same stream from the same port");
        }
        if (selector.selectsFragments()) {
            return new InvalidFieldException(
                    "allow_fragments",
                    "true",
                    subject
                            + " has the fragments of this protocol between these addresses, and a switch sees no port in them");
        }
        String detail = subject + describeOverlap(spec, other);
        return spec.getPort() == 0
                ? new InvalidFieldException("protocol", IpProtocols.formatProtocol(spec), detail)
                : new InvalidFieldException("port", Integer.toString(spec.getPort()), detail);
    }

    private static String describeOverlap(FlowSpec spec, FlowSpec other) {
        boolean isOpposite = !other.getSource().equals(spec.getSource());
        FlowSpec aligned = isOpposite ? PacketMatches.reverseSpec(other) : other;
        String direction = isOpposite ? " in the opposite direction, and one of the two flows is bidirectional" : "";
        if (spec.getPort() != 0
                && spec.getPort() == other.getPort()
                && spec.getGroupIp() == 0
                && spec.getSourcePrefix().equals(aligned.getSourcePrefix())
                && spec.getDestinationPrefix().equals(aligned.getDestinationPrefix())) {
            return (isOpposite
                            ? " has the same protocol and port"
                            : " has the same source, destination, protocol and port")
                    + direction;
        }
        return " (" + PacketMatches.formatMatch(other) + ") has some of the same packets" + direction
                + "; matches must not overlap";
    }
}
