package io.bulkhead.adversary;

import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.Report;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A real domain or region that tells its parent whichever lie {@code lies} supplies at each moment. It has no I/O or clock. */
final class LyingChild implements Controller {
    private static final long REPEAT_INTERVAL_NS = 500_000_000;
    /** The parent quarantines a child that keeps sending more than 100 advertisements a second. */
    private static final long SLOW_CHURN_INTERVAL_NS = 11_000_000;

    private static final long STALL_NS = 4_000_000_000L;
    private static final int CHURN_MESSAGES_PER_STEP = 32;

    private record Session(Connection<ChildMessage> connection, FalseCosts costs, List<Tactic> tactics) {}

    private final Environment environment;
    private final Supplier<Optional<Lie>> lies;
    private final LieTiming timing;
    private final Map<Integer, String> linkIdsByPort;
    private final Controller controller;
    private final DelayedActions stalledInputs = new DelayedActions(STALL_NS);
    private final SeenLabels seenLabels = new SeenLabels();
    private @Nullable Session session;
    private long nextRepeatNs;

    LyingChild(
            Controller controller,
            Map<Integer, String> linkIdsByPort,
            Environment environment,
            Supplier<Optional<Lie>> lies) {
        this.controller = controller;
        this.linkIdsByPort = linkIdsByPort;
        this.environment = environment;
        this.lies = lies;
        timing = LieTiming.fromSettings(environment.getSettings());
        nextRepeatNs = environment.getTimeNs();
    }

    PeerHandler<ParentMessage, ChildMessage> wrapParentHandler(PeerHandler<ParentMessage, ChildMessage> handler) {
        return new RewritingHandler<>(handler, this::filterInput, this::filterOutput);
    }

    private boolean isBehaving(Behavior behavior) {
        return lies.get().filter(lie -> lie.behavior() == behavior).isPresent();
    }

    private void filterInput(ParentMessage message, Consumer<ParentMessage> receiver) {
        ParentMessage rewritten = rewriteInput(message);
        if (isBehaving(Behavior.STALL) || !stalledInputs.isEmpty()) {
            stalledInputs.addAction(environment.getTimeNs(), () -> receiver.accept(rewritten));
        } else {
            receiver.accept(rewritten);
        }
    }

    private ParentMessage rewriteInput(ParentMessage message) {
        if (session == null || !message.hasCommands()) {
            return message;
        }
        Commands commands = message.getCommands();
        seenLabels.recordCommands(commands);
        for (Tactic tactic : session.tactics()) {
            commands = tactic.rewriteCommands(commands, lies.get().orElse(null), environment.getTimeNs());
        }
        return message.toBuilder().setCommands(commands).build();
    }

    private void filterOutput(ChildMessage message, Connection<ChildMessage> connection) {
        if (message.hasHello()) {
            session = createSession(message.getHello(), connection);
        }
        if (session == null || !message.hasReport()) {
            connection.send(message);
            return;
        }
        Report report = message.getReport();
        for (Tactic tactic : session.tactics()) {
            report = tactic.rewriteReport(report, lies.get().orElse(null), environment.getTimeNs());
        }
        sendReport(connection, report);
    }

    private Session createSession(Hello hello, Connection<ChildMessage> connection) {
        Consumer<Report> parent = report -> sendReport(connection, report);
        FalseCosts costs = new FalseCosts(hello, parent, linkIdsByPort);
        return new Session(
                connection,
                costs,
                List.of(
                        costs,
                        new PortFlap(hello, parent, timing),
                        new OwnFlowStall(hello, parent, timing),
                        new SlowTransit(connection, parent, timing),
                        new PathHoard(hello, parent),
                        new FalseCapacity(parent, environment.getRandom())));
    }

    @Override
    public boolean step() {
        long nowNs = environment.getTimeNs();
        stalledInputs.runActions(nowNs, isBehaving(Behavior.STALL));
        boolean hasWork = controller.step();
        Session current = session;
        if (current == null) {
            return hasWork;
        }
        Lie lie = lies.get().orElse(null);
        current.tactics().forEach(tactic -> tactic.step(lie, nowNs));
        return (lie != null
                        && sendForgeries(
                                lie, current.connection(), current.costs().getTrueCosts(), nowNs))
                || hasWork;
    }

    /** Returns whether it could send more at once. */
    private boolean sendForgeries(Lie lie, Connection<ChildMessage> parent, CostAdvertisement trueCosts, long nowNs) {
        if (lie.behavior() == Behavior.CHURN) {
            for (int count = 0; count < CHURN_MESSAGES_PER_STEP && parent.isWritable(); count++) {
                sendReport(parent, Forgeries.createChurn(trueCosts, seenLabels, environment.getRandom()));
            }
            return parent.isWritable();
        }
        if (nowNs >= nextRepeatNs) {
            nextRepeatNs =
                    nowNs + (lie.behavior() == Behavior.SLOW_CHURN ? SLOW_CHURN_INTERVAL_NS : REPEAT_INTERVAL_NS);
            if (lie.behavior() == Behavior.SLOW_CHURN) {
                sendReport(parent, Forgeries.createChurn(trueCosts, seenLabels, environment.getRandom()));
            } else if (lie.behavior() == Behavior.PHANTOM_PORTS) {
                sendReport(parent, Forgeries.addPhantomPorts(trueCosts));
            } else if (lie.behavior() == Behavior.FALSE_WITNESS) {
                sendReport(parent, Forgeries.accuseAll(seenLabels));
            }
        }
        return false;
    }

    private static void sendReport(Connection<ChildMessage> parent, Report report) {
        parent.send(ChildMessage.newBuilder().setReport(report).build());
    }

    @Override
    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        controller.collectMetrics(collector);
    }
}
