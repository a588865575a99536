package io.bulkhead.controller.parent.access;

import com.google.protobuf.UInt64Value;
import io.bulkhead.controller.Environment;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.AuditItem;
import io.bulkhead.protocol.AuditRecord;
import io.bulkhead.protocol.Caller;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.ReadExport;
import io.bulkhead.protocol.TokenSet;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Makes each gateway request take effect once and be audited, and answers those that are not about routing. */
public final class AccessServices {
    /** By default that keeps the replies to at least 90,000 single changes, which is 45 minutes at 2,000 per minute. */
    private static final int AUDIT_BYTES_PER_REPLY_BYTE = 4;

    private static final long ALARM_INTERVAL_NS = 1_000_000_000;

    /** Conditions are soft state. A new leader needs this long to learn them again, and clears no alarm before. */
    private static final long ALARM_CLEAR_DELAY_NS = 10_000_000_000L;

    private static final LeaderMessage TOKEN_REVOKED = createReply(Outcome.newBuilder()
            .setCode(Outcome.Code.TOKEN_REVOKED)
            .setField("Authorization")
            .setDetail("the token is revoked or suspended")
            .build());

    private static final Outcome REPLIES_FULL = Outcome.newBuilder()
            .setCode(Outcome.Code.OVERLOADED)
            .setDetail("the replies to this token's changes of the last " + ReplyCache.RETENTION_MS / 60_000
                    + " minutes have reached their size limit")
            .build();

    private final Environment environment;
    private final Supplier<List<Alarm>> conditionSupplier;
    private final Consumer<LeaderMessage> broadcaster;
    private final TokenTable tokens;
    private final ReplyCache replies;
    private final AuditLog auditLog;
    private final AlarmLog alarms;
    private final GatewayReports gatewayReports;
    private final FlowHistories histories;
    private final long firstClearTimeNs;
    private final long restoreTerm;
    private long nextAlarmTimeNs;

    /**
     * @param auditLogMib the limit of the audit log, or 0 for the default
     * @param writer adds a write to the append of the current step, so that it is atomic with the step's others
     * @param broadcaster sends a message to every gateway once that append has committed
     * @param conditionSupplier returns the conditions that should have an alarm now
     */
    public AccessServices(
            StoreContents contents,
            int auditLogMib,
            Environment environment,
            Consumer<Write> writer,
            Consumer<LeaderMessage> broadcaster,
            Supplier<List<Alarm>> conditionSupplier) {
        this.environment = environment;
        this.conditionSupplier = conditionSupplier;
        this.broadcaster = broadcaster;
        tokens = new TokenTable(contents, writer);
        long auditLogBytes = (long) (auditLogMib == 0 ? FlowLimits.DEFAULT_AUDIT_LOG_MIB : auditLogMib) << 20;
        replies = new ReplyCache(contents, writer, auditLogBytes / AUDIT_BYTES_PER_REPLY_BYTE, environment::getTimeNs);
        auditLog = new AuditLog(contents, writer, auditLogBytes);
        alarms = new AlarmLog(contents, writer);
        gatewayReports = new GatewayReports(alarms.listFlowConditions());
        histories = new FlowHistories(contents, writer);
        nextAlarmTimeNs = environment.getTimeNs() + ALARM_INTERVAL_NS;
        firstClearTimeNs = environment.getTimeNs() + (alarms.hasActiveAlarms() ? ALARM_CLEAR_DELAY_NS : 0);
        restoreTerm = recordRestore(contents, writer);
        alarms.skipIds(restoreTerm);
    }

    /** Audits the restore that this term follows, if any, and returns the term of the latest one. */
    private long recordRestore(StoreContents contents, Consumer<Write> writer) {
        long storedTerm = AccessTable.RESTORE_TERM
                .readSingleValue(UInt64Value.parser(), contents)
                .getValue();
        long term = environment.getLog().getTerm();
        if (term - storedTerm < LeaderLog.RESTORE_TERM_INCREMENT) {
            return storedTerm;
        }
        writer.accept(AccessTable.RESTORE_TERM.createWrite(0, UInt64Value.of(term)));
        // The term is the time of the restore in microseconds, so it exceeds every lost sequence and alarm ID.
        auditLog.skipSequences(term);
        alarms.recordRestore(term, environment.getWallTimeMs());
        tokens.suspendTokens(term / 1_000);
        auditLog.appendChange(AuditRecord.newBuilder()
                .setTimeMs(environment.getWallTimeMs())
                .addItems(AuditItem.newBuilder()
                        .setAction("backup.restore")
                        .setSubject("parent")
                        .setDetail("term " + term
                                + " continues from a backup; the changes and audit records after that backup are lost"))
                .build());
        return term;
    }

    public long getRestoreTerm() {
        return restoreTerm;
    }

    /**
     * Returns the reply to {@code request}, without its request ID. The caller sends it once the current step's append
     * has committed.
     *
     * @param routingHandler executes the requests that this class does not, unless they are retries
     */
    public LeaderMessage executeRequest(
            GatewayMessage request, Function<GatewayMessage, LeaderMessage> routingHandler) {
        if (!request.hasCaller()) {
            return dispatchRequest(request, routingHandler);
        }
        if (request.getSubmit().hasMaxFlowCount()) {
            replies.scaleLimit(request.getSubmit().getMaxFlowCount());
            histories.scaleLimit(request.getSubmit().getMaxFlowCount());
        }
        Caller caller = request.getCaller();
        // Before the stored reply, which a revoked token may not read either.
        if (tokens.isRevokedOrSuspended(caller.getName())) {
            return TOKEN_REVOKED;
        }
        LeaderMessage earlierReply = replies.findReply(caller);
        if (earlierReply != null) {
            return earlierReply;
        }
        if (request.getFindReply()) {
            return createReply(
                    Outcome.newBuilder().setCode(Outcome.Code.NOT_FOUND).build());
        }
        replies.evictExpiredReplies();
        if (!replies.hasCapacityFor(request)) {
            return createReply(REPLIES_FULL);
        }
        LeaderMessage reply = dispatchRequest(request, routingHandler);
        List<Outcome> outcomes =
                reply.hasSubmitReply() ? reply.getSubmitReply().getOutcomesList() : List.of(reply.getOutcome());
        if (!outcomes.stream().allMatch(outcome -> outcome.getCode() == Outcome.Code.OVERLOADED)) {
            replies.addReply(caller, reply);
            auditLog.appendChange(createAuditRecord(request, outcomes));
        }
        return reply;
    }

    /** Returns the conditions of this class's own tables, and of the gateways' reports, that should have an alarm. */
    public List<Alarm> listConditions() {
        return Stream.of(
                        replies.listConditions(),
                        auditLog.listConditions(),
                        gatewayReports.listConditions(alarms::hasActiveAlarm))
                .flatMap(List::stream)
                .toList();
    }

    /** Leaves out the alarms of drained elements. */
    public long countUnacknowledgedAlarms() {
        return alarms.countUnacknowledgedAlarms();
    }

    public TokenSet getTokenSet() {
        return tokens.getTokenSet();
    }

    private void broadcastTokenSet() {
        broadcaster.accept(LeaderMessage.newBuilder().setTokenSet(getTokenSet()).build());
    }

    /** Adds a record that the change feed publishes to its flow's history. */
    public void recordFlowChange(FlowRecord flow, int sourceDomain) {
        histories.addChange(flow, sourceDomain);
    }

    /** Removes the history of a deleted flow that the parent no longer remembers. */
    public void removeFlowHistory(FlowRecord flow) {
        histories.removeHistory(flow);
    }

    /** Does the background work of one step. {@code isBusy} postpones what can wait. */
    public void step(boolean isBusy) {
        histories.writeQueuedChanges(isBusy);
        if (environment.getTimeNs() - nextAlarmTimeNs >= 0) {
            updateAlarms();
        }
    }

    private LeaderMessage dispatchRequest(
            GatewayMessage request, Function<GatewayMessage, LeaderMessage> routingHandler) {
        LeaderMessage.Builder reply = LeaderMessage.newBuilder();
        switch (request.getBodyCase()) {
            case PUT_TOKEN -> {
                reply.setOutcome(tokens.putToken(request.getPutToken()));
                broadcastTokenSet();
            }
            case RESUME_TOKEN -> {
                reply.setOutcome(tokens.resumeToken(request.getResumeToken()));
                broadcastTokenSet();
            }
            case REGISTER_GATEWAY -> {
                tokens.registerGateway(request.getRegisterGateway());
                reply.setOutcome(Outcome.getDefaultInstance());
                broadcastTokenSet();
            }
            case ACCESS_FAILURE -> {
                auditLog.appendFailure(request.getAccessFailure());
                reply.setOutcome(Outcome.getDefaultInstance());
            }
            case ARCHIVE_AUDIT -> reply.setOutcome(auditLog.markArchived(request.getArchiveAudit()));
            case READ_AUDIT ->
                reply.setAuditPage(auditLog.readPage(request.getReadAudit().getBeforeSequence()));
            case READ_EXPORT -> {
                ReadExport read = request.getReadExport();
                reply.setExportPage(
                        read.getLog() == ReadExport.Log.AUDIT
                                ? auditLog.readExport(read.getAfterSequence())
                                : alarms.readExport(read.getAfterSequence()));
            }
            case REPORT_CONDITIONS -> {
                gatewayReports.applyReport(request.getReportConditions());
                return routingHandler.apply(request);
            }
            case GET_ALARMS -> {
                updateAlarms();
                reply.setAlarmList(alarms.getAlarms());
            }
            case ACKNOWLEDGE_ALARM ->
                reply.setOutcome(alarms.acknowledgeAlarm(
                        request.getAcknowledgeAlarm().getId(),
                        request.getCaller().getName(),
                        environment.getWallTimeMs()));
            case STORE_RESPONSE -> reply.setStoredResponse(request.getStoreResponse());
            case GET_HISTORY ->
                reply.setFlowHistory(
                        histories.getHistory(request.getGetHistory().getFlowId()));
            default -> {
                return routingHandler.apply(request);
            }
        }
        return reply.build();
    }

    private void updateAlarms() {
        long timeNs = environment.getTimeNs();
        nextAlarmTimeNs = timeNs + ALARM_INTERVAL_NS;
        replies.evictExpiredReplies();
        List<Alarm> conditions = conditionSupplier.get();
        alarms.raiseAlarms(conditions, environment.getWallTimeMs());
        if (timeNs - firstClearTimeNs >= 0) {
            alarms.clearAlarms(conditions, environment.getWallTimeMs());
        }
    }

    /** Describes the accepted parts of {@code request}. */
    private AuditRecord createAuditRecord(GatewayMessage request, List<Outcome> outcomes) {
        Caller caller = request.getCaller();
        AuditRecord.Builder record = AuditRecord.newBuilder()
                .setTimeMs(environment.getWallTimeMs())
                .setActor(caller.getName())
                .setAddress(caller.getAddress());
        for (int index = 0; index < outcomes.size(); index++) {
            Outcome outcome = outcomes.get(index);
            if (outcome.getCode() == Outcome.Code.ACCEPTED && (request.hasSubmit() || caller.hasAuditItem())) {
                record.addAllItems(outcome.getSideEffectsList());
                record.addItems(
                        request.hasSubmit()
                                ? describeChange(request.getSubmit().getChanges(index), outcome.getRevision())
                                : describeRequest(request, index));
            }
        }
        return record.build();
    }

    private static AuditItem describeRequest(GatewayMessage request, int outcomeIndex) {
        AuditItem item = request.getCaller().getAuditItem();
        return request.hasDiscardOrphans()
                ? item.toBuilder()
                        .setSubject(request.getDiscardOrphans().getIds(outcomeIndex))
                        .build()
                : item;
    }

    private static AuditItem describeChange(FlowChange change, long revision) {
        AuditItem.Builder item = AuditItem.newBuilder().setRevision(revision);
        if (change.hasPut()) {
            item.setAction("flow.put").setSubject(change.getPut().getId()).setSpec(change.getPut());
        } else {
            item.setAction("flow.delete").setSubject(change.getDelete());
        }
        return item.build();
    }

    private static LeaderMessage createReply(Outcome outcome) {
        return LeaderMessage.newBuilder().setOutcome(outcome).build();
    }
}
