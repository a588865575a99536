package io.bulkhead.simulator.cluster;

import io.bulkhead.adversary.RewritingHandler;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.ParentMessage;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Passes each Commands through {@code filter}, with the domain's ID, before the domain sees it. */
public record CommandFilter(BiFunction<String, Commands, Commands> filter) implements DomainWrapper {
    @Override
    public PeerHandler<ParentMessage, ChildMessage> wrapParentHandler(
            String domainId, PeerHandler<ParentMessage, ChildMessage> handler) {
        return RewritingHandler.of(
                handler,
                message -> message.hasCommands()
                        ? message.toBuilder()
                                .setCommands(filter.apply(domainId, message.getCommands()))
                                .build()
                        : message,
                UnaryOperator.identity());
    }
}
