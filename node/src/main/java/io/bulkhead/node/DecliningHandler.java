package io.bulkhead.node;

import io.bulkhead.controller.PeerHandler;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;

/** Serves the gateways in a domain that does not share its interior. No request reaches the controller. */
final class DecliningHandler implements PeerHandler<InteriorRequest, InteriorReply> {
    @Override
    public void onConnected(Connection<InteriorReply> connection, String peerName) {
        connection.send(InteriorReply.newBuilder().setIsLeader(true).build());
    }

    @Override
    public void onMessage(Connection<InteriorReply> connection, InteriorRequest request) {
        connection.send(InteriorReply.newBuilder()
                .setRequestId(request.getRequestId())
                .setCode(InteriorReply.Code.DECLINED)
                .build());
    }

    @Override
    public void onDisconnected(Connection<InteriorReply> connection) {
        // A connection has no state.
    }
}
