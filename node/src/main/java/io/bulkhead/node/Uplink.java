package io.bulkhead.node;

import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.QuorumClient;
import io.bulkhead.attestation.QuorumProtocol;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.leadership.PeerLinks;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.ControlLink;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A replica's connections to every replica of the group above it. Used only on the controller's thread. */
final class Uplink {
    /** A Raft leader welcomes every replica once, usually long before this one is elected. */
    private final PeerRouter<ParentMessage, ChildMessage> router =
            new PeerRouter<>(ParentMessage::hasWelcome, name -> {});

    private final Transport transport;

    /** Null below a region, whose leader is believed alone. */
    private final @Nullable QuorumClient<ParentMessage, ChildMessage> client;

    Uplink(String parentGroup, List<Address> addresses, Credentials credentials, Transport transport, Executor loop)
            throws IOException {
        this(parentGroup, addresses, credentials, transport, loop, UnaryOperator.identity());
    }

    Uplink(
            String parentGroup,
            List<Address> addresses,
            Credentials credentials,
            Transport transport,
            Executor loop,
            UnaryOperator<ConnectionListener<ReplicaOutput, SignedInput>> decorator)
            throws IOException {
        this.transport = transport;
        if (parentGroup.equals(Identity.PARENT_GROUP)) {
            client = QuorumClient.connect(
                    transport,
                    credentials,
                    addresses,
                    new QuorumProtocol<>(ParentMessage.parser(), loop, router),
                    decorator);
            return;
        }
        client = null;
        var protocol = new MessageProtocol<>(
                ParentMessage.parser(), peer -> peer.isControllerOf(parentGroup), PeerLimits.TRUSTED, loop, router);
        for (Address address : addresses) {
            transport.connect(address, protocol);
        }
    }

    void attachHandler(PeerHandler<ParentMessage, ChildMessage> handler) {
        router.attachHandler(handler);
        if (client != null) {
            client.setEnabled(true);
        }
    }

    void detachHandler() {
        router.detachHandler();
        if (client != null) {
            client.setEnabled(false);
        }
    }

    /** A session needs a region's leader, or a quorum of the top group, which one lying replica cannot deny. */
    PeerLinks combineLinks(List<ControlLink> downlinks) {
        return client == null
                ? new PeerLinks(downlinks, router.listWelcomedLinks(), 1)
                : new PeerLinks(
                        downlinks,
                        transport.listLinks(peer -> peer.isControllerOf(Identity.PARENT_GROUP)),
                        QuorumClient.QUORUM_SIZE);
    }

    int getConnectionCount() {
        return client == null ? router.getConnectionCount() : client.getConnectionCount();
    }
}
