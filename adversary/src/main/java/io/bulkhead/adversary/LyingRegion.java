package io.bulkhead.adversary;

import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.parent.ParentController;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.Report;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a compromised region does beyond the lies of a {@link LyingChild}: it also rewrites the messages to and from its children. */
public final class LyingRegion implements Controller {
    /** Flow keys and the top group's route labels count up from small numbers, so most of those below this bound exist. */
    private static final int MAX_TARGET_NUMBER = 10_000;

    private static final int TARGET_COUNT = 4;

    private final Supplier<Optional<Lie>> lies;
    private final RandomGenerator random;

    private final FalseDomains falseDomains;
    private final LyingChild child;
    private final PeerHandler<ParentMessage, ChildMessage> parentHandler;
    private final PeerHandler<ChildMessage, ParentMessage> childHandler;

    public LyingRegion(
            ParentInventory inventory,
            ParentController controller,
            Environment environment,
            Supplier<Optional<Lie>> lies) {
        this.lies = lies;
        random = environment.getRandom();
        Map<Integer, String> linkIds = inventory.getBoundaryLinksList().stream()
                .collect(Collectors.toMap(BoundaryLink::getNumber, BoundaryLink::getId));
        falseDomains = new FalseDomains(inventory.getDomainsList().stream()
                .flatMap(entry -> entry.getMemberDomainsCount() > 0
                        ? entry.getMemberDomainsList().stream()
                        : Stream.of(entry.getId()))
                .toList());
        child = new LyingChild(controller, linkIds, environment, lies);
        parentHandler = child.wrapParentHandler(RewritingHandler.of(
                controller.getParentHandler(), this::rewriteMessageFromParent, this::rewriteMessageToParent));
        childHandler = RewritingHandler.of(
                controller.getChildHandler(), this::rewriteMessageFromChild, this::rewriteMessageToChild);
    }

    public PeerHandler<ParentMessage, ChildMessage> getParentHandler() {
        return parentHandler;
    }

    public PeerHandler<ChildMessage, ParentMessage> getChildHandler() {
        return childHandler;
    }

    @Override
    public boolean step() {
        return child.step();
    }

    @Override
    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        child.collectMetrics(collector);
    }

    private boolean isBehaving(Behavior behavior) {
        return lies.get().filter(lie -> lie.behavior() == behavior).isPresent();
    }

    private boolean dropsPackets() {
        return isBehaving(Behavior.BLACKHOLE)
                || isBehaving(Behavior.SELECTIVE_BLACKHOLE)
                || lies.get().filter(Lie::withholdsRules).isPresent();
    }

    /** A censor acknowledges every command and acts on none. */
    private ParentMessage rewriteMessageFromParent(ParentMessage message) {
        if (message.hasCommands() && dropsPackets()) {
            return ParentMessage.newBuilder()
                    .setCommands(falseDomains.rewriteCommands(message.getCommands()))
                    .build();
        }
        if (!message.hasCommands() || !isBehaving(Behavior.CENSOR)) {
            return message;
        }
        return ParentMessage.newBuilder()
                .setCommands(
                        Commands.newBuilder().setSequence(message.getCommands().getSequence()))
                .build();
    }

    /** A blackhole hides the counters, by which the real controller would find the loss and report it. */
    private ChildMessage rewriteMessageFromChild(ChildMessage message) {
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
    private ParentMessage rewriteMessageToChild(ParentMessage message) {
        if (!message.hasCommands()) {
            return message;
        }
        Commands.Builder commands = message.getCommands().toBuilder();
        if (lies.get().filter(Lie::withholdsRules).isPresent()) {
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
    private ChildMessage rewriteMessageToParent(ChildMessage message) {
        if (message.hasReport() && dropsPackets()) {
            return ChildMessage.newBuilder()
                    .setReport(falseDomains.rewriteReport(message.getReport()))
                    .build();
        }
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
