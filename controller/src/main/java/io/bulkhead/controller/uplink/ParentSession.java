package io.bulkhead.controller.uplink;

import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Welcome;
import io.bulkhead.routing.BoundaryFilter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.UnaryOperator;

/** One session with a leader of the parent, from its Welcome until the connection closes. */
public final class ParentSession {
    /** For counters and heartbeats, which no update waits for. */
    public static final long BACKGROUND_REPORT_INTERVAL_NS = 30_000_000;

    /** Lets an acknowledgement and the switches' answers to the same Commands share a report. */
    private static final long COALESCING_DELAY_NS = 10_000_000;

    /** While commands wait for switches or the log. The parent takes twice this silence for a hang. */
    private static final long KEEP_ALIVE_INTERVAL_NS = 150_000_000;

    enum State {
        /** Waits for the domain's switches or the region's children. */
        WELCOMED,
        /** Waits until the parent's term, and all that earlier sessions changed, is logged and confirmed. */
        SYNCHRONIZING,
        /** Hello is due. */
        SYNCHRONIZED,
        OPEN
    }

    /** One Commands on its way to being applied. */
    public static final class PendingCommands {
        private final long sequence;
        private final boolean isAwaited;
        private boolean isConfirmed;

        private PendingCommands(Commands commands) {
            sequence = commands.getSequence();
            isAwaited = commands.getAwaited();
        }
    }

    final Connection<ChildMessage> connection;
    final long parentTerm;
    final boolean requestsSurvey;
    final EndpointFilter endpointFilter;
    final UnaryOperator<Report> reportFilter;
    State state = State.WELCOMED;
    long reportedAtNs;
    long receivedSequence;

    private final ArrayDeque<Commands> queuedCommands = new ArrayDeque<>();
    private final ArrayDeque<PendingCommands> unconfirmedCommands = new ArrayDeque<>();
    private long appliedSequence;
    private long reportedSequence;
    private boolean isAcknowledgementAwaited;
    private boolean isBackgroundReportPending;
    private long pendingSinceNs;
    private long caughtUpNs;

    ParentSession(Connection<ChildMessage> connection, Welcome welcome, List<EndpointEntry> ownEndpoints) {
        this.connection = connection;
        parentTerm = welcome.getParentTerm();
        requestsSurvey = welcome.getRequestsSurvey();
        endpointFilter = new EndpointFilter(welcome.hasBoundary() ? ownEndpoints : List.of(), welcome.getBoundary());
        reportFilter = welcome.hasBoundary()
                ? new BoundaryFilter(endpointFilter.boundary)::filterReport
                : UnaryOperator.identity();
    }

    /** Returns the Commands to apply. The caller passes each to {@link #addPending}, and removes it. */
    public Queue<Commands> getQueuedCommands() {
        return queuedCommands;
    }

    public PendingCommands addPending(Commands commands) {
        PendingCommands pending = new PendingCommands(commands);
        unconfirmedCommands.add(pending);
        return pending;
    }

    /** Confirmations may come out of order, and are acknowledged in order. */
    public void confirm(PendingCommands pending) {
        pending.isConfirmed = true;
        while (!unconfirmedCommands.isEmpty() && unconfirmedCommands.element().isConfirmed) {
            PendingCommands applied = unconfirmedCommands.remove();
            appliedSequence = applied.sequence;
            isAcknowledgementAwaited |= applied.isAwaited;
        }
    }

    /** Returns whether an update at the parent waits for the applied sequence. */
    public boolean isAcknowledgementAwaited() {
        return isAcknowledgementAwaited;
    }

    public boolean isBackgroundReportDue(boolean hasEvents, long nowNs) {
        caughtUpNs = getBacklog() == 0 ? nowNs : caughtUpNs;
        if (getBacklog() > 0 && Math.min(getReportAgeNs(nowNs), nowNs - caughtUpNs) >= KEEP_ALIVE_INTERVAL_NS) {
            return true;
        }
        if (!isBackgroundReportPending && (hasEvents || appliedSequence != reportedSequence)) {
            isBackgroundReportPending = true;
            pendingSinceNs = nowNs;
        }
        return isBackgroundReportPending
                && nowNs - pendingSinceNs >= COALESCING_DELAY_NS
                && getReportAgeNs(nowNs) >= BACKGROUND_REPORT_INTERVAL_NS;
    }

    public long getReportAgeNs(long nowNs) {
        return nowNs - reportedAtNs;
    }

    public boolean isWritable() {
        return connection.isWritable();
    }

    /** Sends {@code report} with the applied sequence. */
    public void sendReport(Report.Builder report, long nowNs) {
        reportedSequence = appliedSequence;
        reportedAtNs = nowNs;
        isAcknowledgementAwaited = false;
        isBackgroundReportPending = false;
        sendEarlyReport(report);
    }

    /** Sends a report that overtakes other events, and therefore acknowledges no further Commands. */
    public void sendEarlyReport(Report.Builder report) {
        report.setAppliedSequence(reportedSequence).setReceivedSequence(receivedSequence);
        connection.send(ChildMessage.newBuilder()
                .setReport(reportFilter.apply(report.build()))
                .build());
    }

    int getBacklog() {
        return queuedCommands.size() + unconfirmedCommands.size();
    }
}
