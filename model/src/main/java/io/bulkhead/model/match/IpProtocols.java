package io.bulkhead.model.match;

import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecOrBuilder;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.IpProtocol;
import java.util.List;

/** A flow's protocol as a name and as the number in the IP header. */
public final class IpProtocols {
    public static final int ANY = -1;
    public static final int ICMP = 1;
    public static final int TCP = 6;
    public static final int UDP = 17;
    public static final int MAX_NUMBER = 255;

    static final String EXPECTATION = "must be one of udp, tcp, icmp, any, or a number from 0 to " + MAX_NUMBER;

    private static final List<IpProtocol> NAMED =
            List.of(IpProtocol.UDP, IpProtocol.TCP, IpProtocol.ICMP, IpProtocol.ANY);

    private IpProtocols() {}

    /** Returns the number in the IP header, or {@link #ANY}. */
    public static int getNumber(FlowSpecOrBuilder spec) {
        return switch (spec.getProtocol()) {
            case UDP -> UDP;
            case TCP -> TCP;
            case ICMP -> ICMP;
            case NUMBERED -> spec.getProtocolNumber();
            case ANY, UNRECOGNIZED -> ANY;
        };
    }

    /** Sets the protocol, by its name if it has one. TCP and UDP without a port keep their numbers, so set the port first. */
    public static FlowSpec.Builder setNumber(FlowSpec.Builder spec, int number) {
        spec.clearProtocolNumber();
        if (spec.getPort() != 0 && (number == TCP || number == UDP)) {
            return spec.setProtocol(number == TCP ? IpProtocol.TCP : IpProtocol.UDP);
        }
        return switch (number) {
            case ANY -> spec.setProtocol(IpProtocol.ANY);
            case ICMP -> spec.setProtocol(IpProtocol.ICMP);
            default -> spec.setProtocol(IpProtocol.NUMBERED).setProtocolNumber(number);
        };
    }

    public static void parseProtocol(FlowSpec.Builder spec, String text) {
        for (IpProtocol protocol : NAMED) {
            if (protocol.name().equalsIgnoreCase(text)) {
                spec.setProtocol(protocol);
                return;
            }
        }
        if (!text.matches("\\d{1,3}") || Integer.parseInt(text) > MAX_NUMBER) {
            throw new InvalidFieldException("protocol", text, EXPECTATION);
        }
        spec.setProtocol(IpProtocol.NUMBERED).setProtocolNumber(Integer.parseInt(text));
    }

    public static String formatProtocol(FlowSpecOrBuilder spec) {
        return spec.getProtocol() == IpProtocol.NUMBERED
                ? Integer.toString(spec.getProtocolNumber())
                : EnumNames.formatName(spec.getProtocol());
    }

    public static boolean hasPort(IpProtocol protocol) {
        return protocol == IpProtocol.UDP || protocol == IpProtocol.TCP;
    }
}
