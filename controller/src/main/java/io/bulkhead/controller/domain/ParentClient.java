package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_SESSION;

import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.domain.ParentSession.State;
import io.bulkhead.protocol.ChildAlarms;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.Report;
import io.bulkhead.replication.StoreContents;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and fences sessions with the parent, and sends it Hello and reports. Losing a session changes no rule. */
final class ParentClient implements PeerHandler<ParentMessage, ChildMessage> {
    static final int MAX_BACKLOG = 4096;

    /** For counters and heartbeats, which no update waits for. */
    static final long BACKGROUND_REPORT_INTERVAL_NS = 30_000_000;

    private static final long BUSY_REPORT_INTERVAL_NS = 25_000_000;
    /** Other domains can send probes. A report for each would use up this domain's message rate at the parent. */
    private static final long PROBE_REPORT_INTERVAL_NS = 20_000_000;

    private static final int PROBE_REPORT_BURST_COUNT = 3;
    private static final Logger LOGGER = LoggerFactory.getLogger(ParentClient.class);

    private final DomainContext context;
    private final HopTable hops;
    private final IngressTable flows;
    private final CommandProcessor processor;
    private final Pacer probeReportPacer;
    private long highestParentTerm;
    private @Nullable ParentSession session;
    private boolean isNetworkChanged;
    private @Nullable CostAdvertisement reportedCosts;
    private @Nullable ChildAlarms reportedAlarms;

    ParentClient(DomainContext context, HopTable hops, IngressTable flows, CommandProcessor processor) {
        this.context = context;
        this.hops = hops;
        this.flows = flows;
        this.processor = processor;
        probeReportPacer =
                new Pacer(PROBE_REPORT_INTERVAL_NS, PROBE_REPORT_BURST_COUNT, context.environment.getTimeNs());
    }

    void restore(StoreContents store) {
        for (StoredSession stored : StoreTables.readTable(store, DOMAIN_TABLE_SESSION, StoredSession.parser())) {
            highestParentTerm = stored.getParentTerm();
        }
    }

    @Override
    public void onConnected(Connection<ChildMessage> connection, String peerName) {
        // Only the parent's leader opens a session, with Welcome.
    }

    @Override
    public void onMessage(Connection<ChildMessage> connection, ParentMessage message) {
        if (message.hasWelcome()) {
            startSession(connection, message.getWelcome().getParentTerm());
        } else if (message.hasCommands() && session != null && session.connection.equals(connection)) {
            queueCommands(session, message.getCommands());
        }
    }

    @Override
    public void onDisconnected(Connection<ChildMessage> connection) {
        if (session != null && session.connection.equals(connection)) {
            LOGGER.info("Lost the session with parent term {}", session.parentTerm);
            endSession();
        }
    }

    private void startSession(Connection<ChildMessage> connection, long parentTerm) {
        if (parentTerm < highestParentTerm) {
            LOGGER.info("Ignoring a Welcome with parent_term {}, below {}", parentTerm, highestParentTerm);
            return;
        }
        ParentSession previous = session;
        endSession();
        if (previous != null && !previous.connection.equals(connection)) {
            previous.connection.close("replaced by a session with parent_term " + parentTerm);
        }
        highestParentTerm = parentTerm;
        session = new ParentSession(connection, parentTerm);
    }

    private void endSession() {
        session = null;
        context.holds.releaseAll();
    }

    private void queueCommands(ParentSession current, Commands commands) {
        if (current.state != State.OPEN) {
            // These were sent in an earlier session on the same connection.
            return;
        }
        if (current.getBacklog() >= MAX_BACKLOG) {
            endSession();
            current.connection.close("more than " + MAX_BACKLOG + " Commands are unacknowledged");
            return;
        }
        // A switchover must not wait behind queued searches.
        long nowNs = context.environment.getTimeNs();
        for (int index = 0; index < commands.getFailedRoutesCount(); index++) {
            context.routes.acceptParentClaim(commands.getFailedRoutes(index), nowNs);
        }
        current.queuedCommands.add(commands);
    }

    void markNetworkChanged(boolean isImproved) {
        isNetworkChanged = true;
        if (isImproved) {
            // A repaired link can complete a diverse pair without lowering any cost. Equal costs still prompt a retry.
            reportedCosts = null;
        }
    }

    /** Returns whether Commands remain that the next step can process. */
    boolean processInput(long nowNs) {
        ParentSession current = session;
        if (current == null) {
            return false;
        }
        if (current.state == State.WELCOMED && context.interior.network.isSynchronized()) {
            current.state = State.SYNCHRONIZING;
            UpdatePipeline pipeline = context.pipeline;
            StoredSession stored =
                    StoredSession.newBuilder().setParentTerm(current.parentTerm).build();
            pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_SESSION, 0, stored));
            pipeline.onSafeToMove(() -> pipeline.onConfirmed(() -> current.state = State.SYNCHRONIZED));
        }
        return current.connection.isWritable() && processor.processCommands(current, nowNs);
    }

    /** {@code hasMoreCommands} says that the next step follows at once, with more to report. */
    void sendReport(long nowNs, boolean hasMoreCommands) {
        ParentSession current = session;
        if (current == null || current.state != State.OPEN) {
            // Hello has all that is still true of these events.
            context.reports.clear();
            if (current != null && current.state == State.SYNCHRONIZED) {
                sendHello(current, nowNs);
            }
        } else if (current.connection.isWritable()) {
            sendChanges(current, nowNs, hasMoreCommands);
        }
    }

    private void sendHello(ParentSession current, long nowNs) {
        current.state = State.OPEN;
        current.reportedAtNs = nowNs;
        reportedCosts = null;
        reportedAlarms = null;
        Hello.Builder hello = Hello.newBuilder()
                .setParentTerm(current.parentTerm)
                .setChildTerm(context.environment.getLog().getTerm());
        hops.addHops(hello);
        Report.Builder report = hello.getReportBuilder();
        context.neighbours.addPortStatuses(report, true, nowNs);
        context.drains.addDrainedLegs(report, true, nowNs);
        addNetworkChanges(report);
        context.routes.addFailedRoutes(report);
        flows.addStatuses(report);
        current.connection.send(ChildMessage.newBuilder().setHello(hello).build());
        LOGGER.info("Opened a session with parent term {}", current.parentTerm);
    }

    private void sendChanges(ParentSession current, long nowNs, boolean hasMoreCommands) {
        long waitNs = nowNs - current.reportedAtNs;
        boolean isAwaited = current.isAcknowledgementAwaited || context.reports.hasAwaitedEvents();
        if (!isAwaited && context.reports.hasProbes() && probeReportPacer.hasToken(nowNs)) {
            probeReportPacer.takeToken(nowNs);
            isAwaited = true;
        }
        boolean isDue = isAwaited
                ? !hasMoreCommands || waitNs >= BUSY_REPORT_INTERVAL_NS
                : waitNs >= BACKGROUND_REPORT_INTERVAL_NS
                        && (!context.reports.isEmpty() || current.getAppliedSequence() != current.reportedSequence);
        if (!isDue && !isNetworkChanged && !context.neighbours.hasDuePortStatus(nowNs)) {
            return;
        }
        Report.Builder report = Report.newBuilder();
        context.neighbours.addPortStatuses(report, false, nowNs);
        context.drains.addDrainedLegs(report, false, nowNs);
        if (isNetworkChanged) {
            addNetworkChanges(report);
        }
        current.reportedSequence = current.getAppliedSequence();
        current.reportedAtNs = nowNs;
        current.isAcknowledgementAwaited = false;
        context.reports.drainTo(report.setAppliedSequence(current.reportedSequence));
        current.connection.send(ChildMessage.newBuilder().setReport(report).build());
    }

    private void addNetworkChanges(Report.Builder report) {
        isNetworkChanged = false;
        CostAdvertisement costs = context.interior.router.computeAdvertisement();
        if (!Objects.equals(costs, reportedCosts)) {
            reportedCosts = costs;
            report.setCosts(costs);
        }
        ChildAlarms alarms = DomainAlarms.createAlarms(context.interior.network);
        if (!Objects.equals(alarms, reportedAlarms)) {
            reportedAlarms = alarms;
            report.setAlarms(alarms);
        }
    }

    boolean isSessionOpen() {
        return session != null && session.state == State.OPEN;
    }
}
