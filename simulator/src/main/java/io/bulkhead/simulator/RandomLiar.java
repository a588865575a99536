package io.bulkhead.simulator;

import io.bulkhead.adversary.ForwardingDataPlane;
import io.bulkhead.adversary.RewritingHandler;
import io.bulkhead.adversary.SeenLabels;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.domain.NeighbourMessage;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.runtime.MessageMutator;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Makes compromised domains mutate, withhold and replay their messages, and accuse routes to their neighbours. */
final class RandomLiar implements DomainWrapper {
    private static final int ACCUSED_ROUTE_COUNT = 100;

    private final Scheduler scheduler;
    private final MessageMutator mutator;
    /** Of all domains, which makes the guesses better than those of a real liar. */
    private final SeenLabels seenLabels = new SeenLabels();

    private Set<String> domainIds = Set.of();
    private double lieRate;

    RandomLiar(Scheduler scheduler) {
        this.scheduler = scheduler;
        mutator = new MessageMutator(scheduler);
    }

    /** From now on, exactly these domains lie, in about {@code rate} of their messages. */
    void setLiars(Set<String> ids, double rate) {
        domainIds = ids;
        lieRate = rate;
    }

    private boolean drawLie(String domainId) {
        return domainIds.contains(domainId) && scheduler.drawChance(lieRate);
    }

    @Override
    public DataPlane wrapDataPlane(String domainId, DataPlane dataPlane) {
        return new ForwardingDataPlane(dataPlane) {
            @Override
            public void sendToNeighbour(int boundaryPort, byte[] payload) {
                super.sendToNeighbour(boundaryPort, drawLie(domainId) ? forgeFrame() : payload);
            }
        };
    }

    private byte[] forgeFrame() {
        return NeighbourMessage.newBuilder()
                .setToken(scheduler.drawChance(0.5) ? 0 : scheduler.getRandom().nextLong())
                .addAllFailedRoutes(
                        seenLabels.streamLabels(ACCUSED_ROUTE_COUNT).boxed().toList())
                .build()
                .toByteArray();
    }

    @Override
    public PeerHandler<ParentMessage, ChildMessage> wrapParentHandler(
            String domainId, PeerHandler<ParentMessage, ChildMessage> handler) {
        Map<Connection<ChildMessage>, List<ChildMessage>> histories = new HashMap<>();
        return new RewritingHandler<>(
                handler,
                (message, receiver) -> {
                    seenLabels.recordCommands(message.getCommands());
                    receiver.accept(message);
                },
                (message, connection) -> {
                    List<ChildMessage> history = histories.computeIfAbsent(connection, unused -> new ArrayList<>());
                    history.add(message);
                    if (drawLie(domainId)) {
                        sendLies(connection, message, history);
                    } else {
                        connection.send(message);
                    }
                });
    }

    private void sendLies(Connection<ChildMessage> connection, ChildMessage message, List<ChildMessage> history) {
        // Without the true message this is an omission or a substitution; with it, an equivocation.
        if (scheduler.drawChance(0.4)) {
            connection.send(message);
        }
        for (int count = scheduler.getRandom().nextInt(3); count > 0; count--) {
            ChildMessage lie = scheduler.drawChance(0.7) ? message : scheduler.drawElement(history);
            for (int mutationCount = scheduler.getRandom().nextInt(4); mutationCount > 0; mutationCount--) {
                lie = (ChildMessage) mutator.mutateMessage(lie);
            }
            connection.send(lie);
        }
    }
}
