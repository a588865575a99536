package io.bulkhead.simulator.cluster;

import io.bulkhead.controller.PeerHandler;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.ParentMessage;
import java.util.function.BiFunction;

/** Passes each Commands through {@code filter}, with the domain's ID, before the domain sees it. */
public record CommandFilter(BiFunction<String, Commands, Commands> filter) implements DomainWrapper {
    @Override
    public PeerHandler<ParentMessage, ChildMessage> wrapParentHandler(
            String domainId, PeerHandler<ParentMessage, ChildMessage> handler) {
        return new PeerHandler<>() {
            @Override
            public void onConnected(Connection<ChildMessage> connection, String peerName) {
                handler.onConnected(connection, peerName);
            }

            @Override
            public void onMessage(Connection<ChildMessage> connection, ParentMessage message) {
                handler.onMessage(
                        connection,
                        message.hasCommands()
                                ? message.toBuilder()
                                        .setCommands(filter.apply(domainId, message.getCommands()))
                                        .build()
                                : message);
            }

            @Override
            public void onDisconnected(Connection<ChildMessage> connection) {
                handler.onDisconnected(connection);
            }
        };
    }
}
