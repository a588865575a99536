package io.bulkhead.lab.dataplane;

import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.openflow.pipeline.Frames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.projectfloodlight.openflow.protocol.OFFlowAdd;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.action.OFAction;
import org.projectfloodlight.openflow.protocol.match.Match;
import org.projectfloodlight.openflow.protocol.match.MatchField;
import org.projectfloodlight.openflow.types.EthType;
import org.projectfloodlight.openflow.types.MacAddress;
import org.projectfloodlight.openflow.types.OFBufferId;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TransportPort;
import org.projectfloodlight.openflow.types.U64;

/** Switches a, b, c and d in a ring, each its own domain, with the endpoints x at a, and y and z at c. */
final class SquareNetwork {
    static final List<String> SWITCH_IDS = List.of("a", "b", "c", "d");
    static final Network NETWORK = new Network(
            SWITCH_IDS.stream().map(id -> new Domain(id, null, null)).toList(),
            SWITCH_IDS.stream().map(id -> new Switch(id, id)).toList(),
            Stream.of("ab", "bc", "ad", "dc")
                    .map(id -> new Link(id, id.substring(0, 1), id.substring(1), 200, 10_000, List.of()))
                    .toList(),
            List.of(new Endpoint("x", "a", 1), new Endpoint("y", "c", 2), new Endpoint("z", "c", 3)));

    private SquareNetwork() {}

    /** Returns a flow from x to y. */
    static FlowSpec createFlow(String id, int port) {
        return FlowSpec.newBuilder()
                .setId(id)
                .setSource("x")
                .setDestination("y")
                .setProtocol(IpProtocol.UDP)
                .setPort(port)
                .build();
    }

    /** Returns an entry for the flows to UDP {@code port}; {@code target} is a link or an endpoint of the switch. */
    static OFFlowAdd createEntry(String switchId, int port, int priority, long cookie, String target) {
        List<OFAction> actions = new ArrayList<>();
        if (target.length() == 1) {
            actions.add(FACTORY.actions().setField(FACTORY.oxms().ethSrc(Frames.GATEWAY_MAC)));
            actions.add(FACTORY.actions()
                    .setField(FACTORY.oxms()
                            .ethDst(MacAddress.of(NETWORK.getEndpoint(target).mac()))));
        }
        actions.add(FACTORY.actions().output(OFPort.of(findPort(switchId, target)), 0));
        return FACTORY.buildFlowAdd()
                .setMatch(matchUdpPort(port))
                .setPriority(priority)
                .setCookie(U64.of(cookie))
                .setBufferId(OFBufferId.NO_BUFFER)
                .setActions(actions)
                .build();
    }

    static OFMessage createDeletion(int port, int priority) {
        return FACTORY.buildFlowDeleteStrict()
                .setMatch(matchUdpPort(port))
                .setPriority(priority)
                .build();
    }

    private static Match matchUdpPort(int port) {
        return FACTORY.buildMatch()
                .setExact(MatchField.ETH_TYPE, EthType.IPv4)
                .setExact(MatchField.IP_PROTO, org.projectfloodlight.openflow.types.IpProtocol.UDP)
                .setExact(MatchField.UDP_DST, TransportPort.of(port))
                .build();
    }

    private static int findPort(String switchId, String target) {
        if (target.length() == 1) {
            return NETWORK.getEndpoint(target).port();
        }
        Link link = NETWORK.getLink(target);
        return link.a().equals(switchId) ? link.portA() : link.portB();
    }
}
