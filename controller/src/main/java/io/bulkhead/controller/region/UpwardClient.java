package io.bulkhead.controller.region;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.parent.child.TokenBucket;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Welcome;
import io.bulkhead.replication.StoreContents;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and fences a region's sessions with its parent, and sends Hello and reports. Losing a session changes no rule. */
final class UpwardClient implements PeerHandler<ParentMessage, ChildMessage> {
    private static final Logger LOG = LoggerFactory.getLogger(UpwardClient.class);

    /** For counters and heartbeats, which no update waits for. */
    private static final long BACKGROUND_REPORT_INTERVAL_NS = 30 * Timing.MS;

    /** Keeps the region's children from using up its message rate at the parent. */
    private static final long REPORT_INTERVAL_NS = 2 * Timing.MS;

    private static final int REPORT_BURST_COUNT = 200;

    private final RegionContext context;
    private final UpwardReport report;
    private final Runnable onSessionEnded;
    private final Consumer<Hello.Builder> stateDescriber;
    private final TokenBucket reportLimit;
    private long highestParentTerm;
    private @Nullable UpwardSession session;

    /** {@code stateDescriber} adds the region's hops to a Hello, and all else to {@code report}. */
    UpwardClient(
            RegionContext context,
            StoreContents store,
            UpwardReport report,
            Runnable onSessionEnded,
            Consumer<Hello.Builder> stateDescriber) {
        this.context = context;
        this.report = report;
        this.onSessionEnded = onSessionEnded;
        this.stateDescriber = stateDescriber;
        reportLimit = new TokenBucket(
                REPORT_BURST_COUNT, REPORT_INTERVAL_NS, context.environment().getTimeNs());
        for (ByteString value : store.getTable(LogBatch.PARENT_TERM_TABLE).values()) {
            highestParentTerm = LogBatch.parseValue(Welcome.parser(), value).getParentTerm();
        }
    }

    @Nullable
    UpwardSession findOpenSession() {
        return session != null && session.state == UpwardSession.State.OPEN ? session : null;
    }

    @Override
    public void onConnected(Connection<ChildMessage> connection, String peerName) {
        // Only the parent's leader opens a session, with Welcome.
    }

    @Override
    public void onMessage(Connection<ChildMessage> connection, ParentMessage message) {
        UpwardSession open = findOpenSession();
        if (message.hasWelcome()) {
            startSession(connection, message.getWelcome().getParentTerm());
        } else if (message.hasCommands() && open != null && open.connection.equals(connection)) {
            open.queuedCommands.add(message.getCommands());
        }
    }

    @Override
    public void onDisconnected(Connection<ChildMessage> connection) {
        if (session != null && session.connection.equals(connection)) {
            LOG.info("Lost the session with parent term {}", session.parentTerm);
            session = null;
            onSessionEnded.run();
        }
    }

    private void startSession(Connection<ChildMessage> connection, long parentTerm) {
        if (parentTerm < highestParentTerm) {
            LOG.info("Ignoring a Welcome with parent_term {}, below {}", parentTerm, highestParentTerm);
            return;
        }
        UpwardSession previous = session;
        highestParentTerm = parentTerm;
        session = new UpwardSession(connection, parentTerm, new Acknowledgements(context, report));
        onSessionEnded.run();
        if (previous != null && !previous.connection.equals(connection)) {
            previous.connection.close("replaced by a session with parent_term " + parentTerm);
        }
    }

    void sendReport(boolean isWarmingUp, long nowNs) {
        UpwardSession current = session;
        if (current != null && current.state == UpwardSession.State.OPEN) {
            sendChanges(current, nowNs);
            return;
        }
        // Hello has all that is still true of these events.
        report.clear();
        if (current != null && current.state == UpwardSession.State.WELCOMED && !isWarmingUp) {
            current.state = UpwardSession.State.LOGGING;
            context.batch()
                    .put(
                            LogBatch.PARENT_TERM_TABLE,
                            0,
                            Welcome.newBuilder()
                                    .setParentTerm(current.parentTerm)
                                    .build());
            context.batch().runAfterCommit(() -> current.state = UpwardSession.State.LOGGED);
        } else if (current != null && current.state == UpwardSession.State.LOGGED) {
            sendHello(current, nowNs);
        }
    }

    private void sendHello(UpwardSession current, long nowNs) {
        current.state = UpwardSession.State.OPEN;
        current.reportedAtNs = nowNs;
        Hello.Builder hello = Hello.newBuilder()
                .setParentTerm(current.parentTerm)
                .setChildTerm(context.environment().getLog().getTerm());
        stateDescriber.accept(hello);
        current.connection.send(ChildMessage.newBuilder()
                .setHello(hello.setReport(report.takeReport()))
                .build());
        LOG.info("Opened a session with parent term {}", current.parentTerm);
    }

    private void sendChanges(UpwardSession current, long nowNs) {
        boolean isDue = report.isAwaited()
                || (!report.isEmpty() && nowNs - current.reportedAtNs >= BACKGROUND_REPORT_INTERVAL_NS);
        if (isDue && current.connection.isWritable() && reportLimit.tryAcquire(nowNs)) {
            current.reportedAtNs = nowNs;
            Report.Builder taken =
                    report.takeReport().setAppliedSequence(current.acknowledgements.getAppliedSequence());
            current.connection.send(ChildMessage.newBuilder().setReport(taken).build());
        }
    }
}
