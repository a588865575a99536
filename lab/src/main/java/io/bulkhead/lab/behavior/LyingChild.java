package io.bulkhead.lab.behavior;

import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.lab.workload.Action.Behavior;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.Report;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A real domain or region that tells its parent whichever lie {@code lies} supplies at each moment. It has no I/O or clock. */
final class LyingChild implements Controller, PeerHandler<ParentMessage, ChildMessage> {
    private static final long REPEAT_INTERVAL_NS = 500_000_000;
    private static final long STALL_NS = 4_000_000_000L;
    private static final int CHURN_MESSAGES_PER_STEP = 32;

    private record Delayed(long dueNs, Runnable delivery) {}

    private final Environment environment;
    private final Supplier<Optional<Lie>> lies;
    private final Controller controller;
    private final PeerHandler<ParentMessage, ChildMessage> parentHandler;
    private final Map<Connection<ChildMessage>, LyingConnection> connections = new LinkedHashMap<>();
    private final ArrayDeque<Delayed> stalledInputs = new ArrayDeque<>();
    private CostAdvertisement trueCosts = CostAdvertisement.getDefaultInstance();
    private @Nullable Connection<ChildMessage> session;
    private long nextRepeatNs;

    LyingChild(
            Controller controller,
            PeerHandler<ParentMessage, ChildMessage> parentHandler,
            Environment environment,
            Supplier<Optional<Lie>> lies) {
        this.controller = controller;
        this.parentHandler = parentHandler;
        this.environment = environment;
        this.lies = lies;
        nextRepeatNs = environment.getTimeNs();
    }

    private boolean isBehaving(Behavior behavior) {
        return lies.get().filter(lie -> lie.behavior() == behavior).isPresent();
    }

    private boolean isFalsifyingCosts() {
        return lies.get().filter(Lie::falsifiesCosts).isPresent();
    }

    @Override
    public void onConnected(Connection<ChildMessage> connection, String peerName) {
        LyingConnection lying = new LyingConnection(connection);
        connections.put(connection, lying);
        parentHandler.onConnected(lying, peerName);
    }

    @Override
    public void onMessage(Connection<ChildMessage> connection, ParentMessage message) {
        ParentMessage heard = message.hasCommands() && isFalsifyingCosts()
                ? ParentMessage.newBuilder()
                        .setCommands(Forgeries.relaxReserves(message.getCommands()))
                        .build()
                : message;
        Runnable delivery = () -> {
            LyingConnection lying = connections.get(connection);
            if (lying != null) {
                parentHandler.onMessage(lying, heard);
            }
        };
        if (isBehaving(Behavior.STALL) || !stalledInputs.isEmpty()) {
            stalledInputs.add(new Delayed(environment.getTimeNs() + STALL_NS, delivery));
        } else {
            delivery.run();
        }
    }

    @Override
    public void onDisconnected(Connection<ChildMessage> connection) {
        LyingConnection lying = connections.remove(connection);
        if (lying != null) {
            parentHandler.onDisconnected(lying);
        }
        if (connection == session) {
            session = null;
        }
    }

    @Override
    public boolean step() {
        long nowNs = environment.getTimeNs();
        while (!stalledInputs.isEmpty() && (stalledInputs.element().dueNs() <= nowNs || !isBehaving(Behavior.STALL))) {
            stalledInputs.remove().delivery().run();
        }

        boolean hasWork = controller.step();
        Optional<Lie> lie = lies.get();
        return (lie.isPresent() && session != null && sendForgeries(lie.get(), session, nowNs)) || hasWork;
    }

    /** Returns whether it could send more at once. */
    private boolean sendForgeries(Lie lie, Connection<ChildMessage> parent, long nowNs) {
        if (lie.behavior() == Behavior.CHURN) {
            for (int count = 0; count < CHURN_MESSAGES_PER_STEP && parent.isWritable(); count++) {
                sendReport(parent, Forgeries.createChurn(trueCosts, environment.getRandom()));
            }
            return parent.isWritable();
        }
        if (nowNs >= nextRepeatNs) {
            nextRepeatNs = nowNs + REPEAT_INTERVAL_NS;
            if (lie.behavior() == Behavior.PHANTOM_PORTS) {
                sendReport(parent, Forgeries.addPhantomPorts(trueCosts));
            } else if (lie.behavior() == Behavior.FALSE_WITNESS) {
                sendReport(parent, Forgeries.accuseAll());
            } else if (lie.falsifiesCosts()) {
                sendReport(
                        parent,
                        Report.newBuilder()
                                .setCosts(Forgeries.lowerCosts(trueCosts))
                                .build());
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

    /** What the real controller believes to be its connection to the parent. */
    private final class LyingConnection implements Connection<ChildMessage> {
        private final Connection<ChildMessage> connection;

        LyingConnection(Connection<ChildMessage> connection) {
            this.connection = connection;
        }

        @Override
        public void send(ChildMessage message) {
            Report report = message.hasHello() ? message.getHello().getReport() : message.getReport();
            if (report.hasCosts()) {
                trueCosts = report.getCosts();
            }
            if (message.hasHello()) {
                session = connection;
            }
            if (message.hasReport() && isFalsifyingCosts()) {
                sendReport(connection, Forgeries.lowerLatencies(report));
            } else {
                connection.send(message);
            }
        }

        @Override
        public boolean isWritable() {
            return connection.isWritable();
        }

        @Override
        public void close(String reason) {
            connection.close(reason);
        }
    }
}
