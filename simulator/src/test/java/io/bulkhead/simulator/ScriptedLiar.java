package io.bulkhead.simulator;

import io.bulkhead.adversary.ForwardingDataPlane;
import io.bulkhead.adversary.RewritingHandler;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Welcome;
import io.bulkhead.simulator.cluster.DomainWrapper;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Lets a test change what each domain receives from the parent, sends to it, and installs. */
final class ScriptedLiar implements DomainWrapper {
    /** One domain's behavior, which is honest until a field is set. */
    static final class Script {
        UnaryOperator<Welcome> welcomeFilter = UnaryOperator.identity();
        UnaryOperator<Commands> commandFilter = UnaryOperator.identity();
        UnaryOperator<Report> reportFilter = UnaryOperator.identity();
        UnaryOperator<ChildMessage> helloFilter = UnaryOperator.identity();
        UnaryOperator<MeterLimit> hopLimitFilter = UnaryOperator.identity();
        boolean withholdsHops;
        Report helloReport = Report.getDefaultInstance();
        int reportCount;
        private @Nullable Connection<ChildMessage> connection;
        private @Nullable DataPlane dataPlane;

        private ParentMessage filterMessage(ParentMessage message) {
            if (message.hasWelcome()) {
                return message.toBuilder()
                        .setWelcome(welcomeFilter.apply(message.getWelcome()))
                        .build();
            }
            return message.hasCommands()
                    ? message.toBuilder()
                            .setCommands(commandFilter.apply(message.getCommands()))
                            .build()
                    : message;
        }

        /** Bypasses {@link #reportFilter}. */
        void sendReport(Report.Builder report) {
            getConnection().send(ChildMessage.newBuilder().setReport(report).build());
        }

        Connection<ChildMessage> getConnection() {
            return Objects.requireNonNull(connection);
        }

        DataPlane getDataPlane() {
            return Objects.requireNonNull(dataPlane);
        }
    }

    private final Map<String, Script> scripts = new HashMap<>();

    Script getScript(String domainId) {
        return scripts.computeIfAbsent(domainId, unused -> new Script());
    }

    @Override
    public DataPlane wrapDataPlane(String domainId, DataPlane dataPlane) {
        Script script = getScript(domainId);
        script.dataPlane = dataPlane;
        return new ForwardingDataPlane(dataPlane) {
            @Override
            public void putHop(int boundaryPort, int routeLabel, int queueClass, MeterLimit limit, LegStart start) {
                if (!script.withholdsHops) {
                    super.putHop(boundaryPort, routeLabel, queueClass, script.hopLimitFilter.apply(limit), start);
                }
            }
        };
    }

    @Override
    public PeerHandler<ParentMessage, ChildMessage> wrapParentHandler(
            String domainId, PeerHandler<ParentMessage, ChildMessage> handler) {
        Script script = getScript(domainId);
        return new RewritingHandler<>(
                handler,
                (message, receiver) -> receiver.accept(script.filterMessage(message)),
                (message, connection) -> {
                    script.connection = connection;
                    if (message.hasHello()) {
                        script.helloReport = message.getHello().getReport();
                        connection.send(script.helloFilter.apply(message));
                    } else if (!message.hasReport()) {
                        connection.send(message);
                    } else {
                        script.reportCount++;
                        connection.send(message.toBuilder()
                                .setReport(script.reportFilter.apply(message.getReport()))
                                .build());
                    }
                });
    }
}
