package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Scheduler;

/** Rounds with an operator's procedures. Each requires quiescence, and ends in it. */
final class RandomMaintenance {
    private static final long SURVEY_TIME_NS = 10_000 * MILLISECOND_NS;

    private final Simulation simulation;
    private final Scheduler scheduler;
    private final Cluster cluster;

    RandomMaintenance(Simulation simulation) {
        this.simulation = simulation;
        scheduler = simulation.scheduler();
        cluster = simulation.cluster();
    }

    /** One group's inventory has longer links during {@code round}, as after {@code network apply}, and then the true ones again. */
    void runWithChangedInventory(Runnable round) {
        Group group = scheduler.drawElement(cluster.getGroups());
        simulation.checker().permitMoves();
        applyExtraLatency(group, scheduler.getRandom().nextInt(1, RandomNetwork.MAX_LINK_LATENCY_US));
        round.run();
        simulation.quiescence().waitUntilParentAnswers();
        applyExtraLatency(group, 0);
        simulation.quiescence().waitUntilResolved();
    }

    private void applyExtraLatency(Group group, int extraUs) {
        scheduler.trace(() -> "the inventory of %s adds %d us to each link".formatted(group.getId(), extraUs));
        if (cluster.getParentInventories().containsKey(group.getId())) {
            cluster.changeParentInventory(
                    group.getId(),
                    inventory -> inventory
                            .getBoundaryLinksBuilderList()
                            .forEach(link -> link.setLatencyUs(link.getLatencyUs() + extraUs)));
        } else {
            cluster.changeDomainInventory(
                    group.getId(),
                    inventory -> inventory
                            .getLinksBuilderList()
                            .forEach(link -> link.setLatencyUs(link.getLatencyUs() + extraUs)));
        }
        group.injectFault(Group.Fault.KILL, 0, false);
    }

    /** Restores the top group, and perhaps others, from before {@code faultRound}. That must change paths, but no request. */
    void restoreAfter(Runnable faultRound, RandomRequests requests) {
        cluster.getGroups().forEach(Group::saveBackup);
        faultRound.run();
        simulation.quiescence().waitUntilResolved();
        for (Group group : cluster.getGroups()) {
            if (group.getId().equals(Network.PARENT_GROUP) || scheduler.drawChance(0.3)) {
                group.restoreBackup(scheduler.drawDuration(10 * MILLISECOND_NS, 2_500 * MILLISECOND_NS));
                if (!group.getId().equals(Network.PARENT_GROUP)) {
                    // No group then knows which request a later path from this child is for, so it is replaced.
                    simulation.checker().permitMoves(cluster.listDomainIds(group.getId()));
                }
            }
        }
        simulation.quiescence().waitUntilParentAnswers();
        scheduler.runFor(SURVEY_TIME_NS);
        requests.getFlows().stream().filter(this::isOrphaned).forEach(simulation.getOperator()::putFlow);
        simulation.quiescence().waitUntilResolved();
    }

    /** A source that has lost its state too cannot tell a later path from a later request, so the operator must put the flow again. */
    private boolean isOrphaned(FlowSpec flow) {
        FlowRecord record = simulation.getOperator().findRecord(flow.getId());
        return record != null && record.getRefusal().getReason() == RefusalReason.ORPHAN;
    }
}
