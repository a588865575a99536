package io.bulkhead.lab.behavior;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.ParentController;
import io.bulkhead.lab.workload.Action.Behavior;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.node.RegionFactory.RegionLeader;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.Report;
import io.bulkhead.replication.StoreContents;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** What a compromised region does beyond the lies of a {@link LyingChild}: it also commands and hears its own children. */
final class LyingRegion {
    /** Flow keys and the top group's route labels count up from small numbers, so most of those below this bound exist. */
    private static final int MAX_TARGET_NUMBER = 10_000;

    private static final int TARGET_COUNT = 4;

    private final Supplier<Optional<Lie>> lies;
    private final RandomGenerator random;

    private LyingRegion(Supplier<Optional<Lie>> lies, RandomGenerator random) {
        this.lies = lies;
        this.random = random;
    }

    static RegionLeader createLeader(
            ParentInventory inventory, StoreContents store, Environment environment, Supplier<Optional<Lie>> lies) {
        ParentController controller = new ParentController(inventory, store, environment);
        LyingRegion region = new LyingRegion(lies, environment.getRandom());
        LyingChild child = new LyingChild(
                controller,
                new RewritingHandler<>(controller.getParentHandler(), region::hearParent, region::tellParent),
                environment,
                lies);
        return new RegionLeader(
                child,
                child,
                new RewritingHandler<>(controller.getChildHandler(), region::hearChild, region::tellChild));
    }

    private boolean isBehaving(Behavior behavior) {
        return lies.get().filter(lie -> lie.behavior() == behavior).isPresent();
    }

    /** A censor acknowledges every command and acts on none. */
    private ParentMessage hearParent(ParentMessage message) {
        if (!message.hasCommands() || !isBehaving(Behavior.CENSOR)) {
            return message;
        }
        return ParentMessage.newBuilder()
                .setCommands(
                        Commands.newBuilder().setSequence(message.getCommands().getSequence()))
                .build();
    }

    /** A blackhole hides the counters, by which the real controller would find the loss and report it. */
    private ChildMessage hearChild(ChildMessage message) {
        if (!message.hasReport()) {
            return message;
        }
        if (isBehaving(Behavior.CENSOR)) {
            return ChildMessage.newBuilder()
                    .setReport(Report.newBuilder()
                            .setAppliedSequence(message.getReport().getAppliedSequence()))
                    .build();
        }
        if (isBehaving(Behavior.BLACKHOLE) || isBehaving(Behavior.SELECTIVE_BLACKHOLE)) {
            return ChildMessage.newBuilder()
                    .setReport(message.getReport().toBuilder().clearCounters())
                    .build();
        }
        return message;
    }

    /** A forger deletes flows and fails routes at random, and so differently for each child. */
    private ParentMessage tellChild(ParentMessage message) {
        if (!message.hasCommands()) {
            return message;
        }
        Commands.Builder commands = message.getCommands().toBuilder();
        if (isBehaving(Behavior.FALSE_ACK)) {
            commands.clearHops();
        } else if (isBehaving(Behavior.FORGE)) {
            drawTargets().forEach(commands::addRemovedFlows);
            drawTargets().forEach(commands::addFailedRoutes);
            commands.getIngressesBuilderList().stream()
                    .flatMap(ingress -> ingress.getPathsBuilderList().stream())
                    .forEach(path -> path.setRouteLabel(random.nextInt(1, MAX_TARGET_NUMBER)));
        }
        return ParentMessage.newBuilder().setCommands(commands).build();
    }

    /** A forger reports removals, lost paths and failures of flows and routes, whoever they belong to. */
    private ChildMessage tellParent(ChildMessage message) {
        if (!message.hasReport() || !isBehaving(Behavior.FORGE)) {
            return message;
        }
        Report.Builder report = message.getReport().toBuilder();
        drawTargets().forEach(report::addRemovedFlows);
        drawTargets().forEach(report::addLostHolds);
        drawTargets().forEach(report::addFailedRoutes);
        drawTargets()
                .forEach(flowKey ->
                        report.addIngressesBuilder().setFlowKey(flowKey).setEpoch(Integer.MAX_VALUE));
        return ChildMessage.newBuilder().setReport(report).build();
    }

    private IntStream drawTargets() {
        return random.ints(TARGET_COUNT, 1, MAX_TARGET_NUMBER);
    }
}
