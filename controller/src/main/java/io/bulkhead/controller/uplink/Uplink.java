package io.bulkhead.controller.uplink;

import com.google.protobuf.UnknownFieldSet;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.uplink.ParentSession.State;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.PathSurvey;
import io.bulkhead.protocol.StaleWelcome;
import io.bulkhead.protocol.UplinkRecord;
import io.bulkhead.protocol.Welcome;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and fences a child's sessions with its parent. Losing a session changes no rule. */
public final class Uplink implements PeerHandler<ParentMessage, ChildMessage> {
    public static final int MAX_BACKLOG = 4096;

    /** The parent's log position is logged this often, and with each Commands that changes a rule. */
    private static final long POSITION_LOG_INTERVAL_NS = 1_000_000_000;

    /** Release 0.4.0 also wrote a record under key 1, with only a reserved field. */
    private static final long POSITION_KEY = 0;

    private static final Logger LOGGER = LoggerFactory.getLogger(Uplink.class);

    /** What differs between a domain and a region. */
    public interface Child {
        /** Adds {@code record} to the next batch. */
        void writeRecord(long key, UplinkRecord record);

        /** Runs {@code action} once all changes so far are durable. */
        void runWhenDurable(Runnable action);

        /** Adds the hops and the report. */
        void describeState(Hello.Builder hello, long nowNs);

        void describePaths(PathSurvey.Builder survey);

        /** Returns the child's endpoints in the form of its parent's inventory. A {@code port_group} may be any name of the port. */
        List<EndpointEntry> listEndpoints();

        default void onWelcome(Welcome welcome) {}

        default void onCommandsReceived(Commands commands) {}

        /** The session's holds end with it. */
        void onSessionEnded();
    }

    private final Environment environment;
    private final Child child;
    private final DeletionTable deletions;
    private final UplinkRecord.Builder record = UplinkRecord.newBuilder();
    private boolean isRecordDirty;
    private long writtenAtNs;
    private @Nullable ParentSession session;

    public Uplink(Environment environment, Child child) {
        this(environment, child, new DeletionTable(child::writeRecord, source -> 0));
    }

    public Uplink(Environment environment, Child child, DeletionTable deletions) {
        this.deletions = deletions;
        this.environment = environment;
        this.child = child;
    }

    public void restoreRecord(UplinkRecord stored) {
        if (stored.hasDeletion()) {
            deletions.restoreRecord(stored);
        } else {
            record.mergeFrom(stored).setUnknownFields(UnknownFieldSet.getDefaultInstance());
        }
    }

    /** Ends the session of a child that has replaced a part of its state. */
    public void markStateLost(String reason) {
        record.setMayBeStale(true);
        writeRecord();
        closeOpenSession(reason);
    }

    private void writeRecord() {
        isRecordDirty = false;
        writtenAtNs = environment.getTimeNs();
        child.writeRecord(POSITION_KEY, record.build());
    }

    public @Nullable ParentSession findOpenSession() {
        return session != null && session.state == State.OPEN ? session : null;
    }

    @Override
    public void onConnected(Connection<ChildMessage> connection, String peerName) {
        // Only the parent's leader opens a session, with Welcome.
    }

    @Override
    public void onMessage(Connection<ChildMessage> connection, ParentMessage message) {
        ParentSession open = findOpenSession();
        if (message.hasWelcome()) {
            startSession(connection, message.getWelcome());
        } else if (message.hasCommands() && open != null && open.connection.equals(connection)) {
            queueCommands(open, message.getCommands());
        }
    }

    @Override
    public void onDisconnected(Connection<ChildMessage> connection) {
        if (session != null && session.connection.equals(connection)) {
            LOGGER.info("Lost the session with parent term {}", session.parentTerm);
            endSession();
        }
    }

    private void startSession(Connection<ChildMessage> connection, Welcome welcome) {
        long parentTerm = welcome.getParentTerm();
        if (parentTerm < record.getParentTerm() || welcome.getMaxLogPosition() < record.getLogPosition()) {
            LOGGER.warn(
                    "Rejecting a Welcome with parent_term {} and max_log_position {}; expected at least {} and {}",
                    parentTerm,
                    welcome.getMaxLogPosition(),
                    record.getParentTerm(),
                    record.getLogPosition());
            connection.send(ChildMessage.newBuilder()
                    .setStaleWelcome(StaleWelcome.newBuilder().setHighestParentTerm(record.getParentTerm()))
                    .build());
            return;
        }
        ParentSession previous = session;
        endSession();
        if (previous != null && !previous.connection.equals(connection)) {
            previous.connection.close("replaced by a session with parent_term " + parentTerm);
        }
        record.setParentTerm(parentTerm);
        session = new ParentSession(connection, welcome, child.listEndpoints());
        child.onWelcome(welcome);
    }

    private void endSession() {
        session = null;
        child.onSessionEnded();
    }

    /** The child then reconnects, and sends a new Hello. */
    public void closeOpenSession(String reason) {
        ParentSession open = findOpenSession();
        if (open != null) {
            endSession();
            open.connection.close(reason);
        }
    }

    private void queueCommands(ParentSession open, Commands commands) {
        if (open.getBacklog() >= MAX_BACKLOG) {
            closeOpenSession("more than " + MAX_BACKLOG + " Commands are unacknowledged");
            return;
        }
        open.receivedSequence = commands.getSequence();
        recordLogPosition(commands);
        commands.getAssignmentsList()
                .forEach(assignment -> deletions.revokeDeletion(
                        assignment.getDeletionKey(), assignment.getRequest().getRevision()));
        commands.getDeletionsList().forEach(deletions::addDeletion);
        child.onCommandsReceived(commands);
        open.getQueuedCommands().add(open.endpointFilter.filterCommands(commands));
    }

    private void recordLogPosition(Commands commands) {
        if (commands.getLogPosition() != 0) {
            record.setLogPosition(commands.getLogPosition()).clearMayBeStale();
            isRecordDirty = true;
        }
        boolean changesRules = commands.getAwaited()
                || commands.getHopsCount() + commands.getIngressesCount() + commands.getRemovedFlowsCount() > 0;
        if (isRecordDirty && (changesRules || environment.getTimeNs() - writtenAtNs >= POSITION_LOG_INTERVAL_NS)) {
            writeRecord();
        }
    }

    /** Advances a session that waits for the child to know its own state, which it now does. */
    public void synchronizeSession() {
        ParentSession current = session;
        if (current != null && current.state == State.WELCOMED) {
            current.state = State.SYNCHRONIZING;
            writeRecord();
            child.runWhenDurable(() -> current.state = State.SYNCHRONIZED);
        }
    }

    public void sendHelloIfDue(long nowNs) {
        ParentSession current = session;
        if (current == null || current.state != State.SYNCHRONIZED) {
            return;
        }
        current.state = State.OPEN;
        current.reportedAtNs = nowNs;
        Hello.Builder hello = Hello.newBuilder()
                .setHasLostState(record.getMayBeStale())
                .setMaxHeapBytes(environment.getMaxHeapBytes())
                .setParentTerm(current.parentTerm)
                .setChildTerm(environment.getLog().getTerm());
        if (current.requestsSurvey) {
            child.describePaths(hello.getSurveyBuilder().addAllDeletions(deletions.listDeletions()));
        }
        child.describeState(hello, nowNs);
        hello.setReport(current.reportFilter.apply(
                hello.getReportBuilder().setReceivedSequence(0).build()));
        current.endpointFilter.recordHello(hello);
        current.connection.send(ChildMessage.newBuilder().setHello(hello).build());
        LOGGER.info("Opened a session with parent term {}", current.parentTerm);
    }
}
