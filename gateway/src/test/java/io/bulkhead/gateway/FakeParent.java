package io.bulkhead.gateway;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.DrainSet;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.access.AccessServices;
import io.bulkhead.controller.parent.api.ReleaseCondition;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.DrainRevisions;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.FlowFeed;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GatewayRegistry;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.Leadership;
import io.bulkhead.protocol.LinkStatus;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.OperationReply;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.protocol.SubmitReply;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The parent's side of gateway.proto, with real access services and no routing: flows stay pending until a test
 * changes them.
 */
final class FakeParent implements Environment, LeaderLog {
    private static final int FEED_MESSAGE_SIZE = 2_000;

    private final DrainSet drains = new DrainSet();
    private final DrainRevisions.Builder drainRevisions = DrainRevisions.newBuilder();
    private ParentInventory inventory;
    private String silentRegion = "";
    private final Overview.Builder overview = Overview.newBuilder();
    private AccessServices access;
    private List<Write> accessWrites;
    private final Map<String, FlowRecord> flows = new HashMap<>();
    private final TreeMap<Long, FlowRecord> feed = new TreeMap<>();

    private final Map<Connection<LeaderMessage>, Long> cursors = new LinkedHashMap<>();

    private final List<Runnable> pausedRequests = new ArrayList<>();
    private long term = 1;
    private long revision;
    private long sequence;
    private long purgedSequence;
    private int submitCount;
    private int drainScanCount;
    private int sequenceRequestCount;
    private boolean isOverloaded;
    private boolean isPaused;
    private boolean isReplying = true;
    private boolean isFeeding = true;

    FakeParent(ParentInventory inventory) {
        this.inventory = inventory;
        discardAccessTables();
        inventory
                .getDomainsList()
                .forEach(domain -> overview.addDomainsBuilder().setNumber(domain.getNumber()));
        inventory
                .getBoundaryLinksList()
                .forEach(link ->
                        overview.addLinksBuilder().setNumber(link.getNumber()).setState(LinkStatus.State.UP));
    }

    /** As after a loss of the disks. */
    synchronized void discardAccessTables() {
        loadAccessTables(List.of());
    }

    /** Returns the log of the access tables. */
    synchronized List<Write> backUpAccessTables() {
        return List.copyOf(accessWrites);
    }

    /** As after a restore of an empty backup. */
    void restoreAccessTables() {
        restoreAccessTables(List.of());
    }

    synchronized void restoreAccessTables(List<Write> backup) {
        long previousTerm = term;
        term = 1_000 * getWallTimeMs();
        loadAccessTables(backup);
        // The gateways keep their sessions.
        term = previousTerm;
    }

    private void loadAccessTables(List<Write> log) {
        accessWrites = new ArrayList<>(log);
        StoreContents contents = table -> {
            Long2ObjectMap<ByteString> entries = new Long2ObjectOpenHashMap<>();
            for (Write write : log) {
                if (write.table() == table) {
                    entries.compute(
                            write.key(),
                            (key, old) ->
                                    write.value() == null ? null : write.value().toByteString());
                }
            }
            return entries;
        };
        access = new AccessServices(contents, 0, this, accessWrites::add, this::broadcast, this::listConditions);
    }

    synchronized boolean isRegistered(String gatewayName) {
        GatewayRegistry registry = access.getTokenSet().getRegistry();
        return registry.containsFileIds(gatewayName)
                && !registry.getAwaitedGatewaysList().contains(gatewayName);
    }

    private List<Alarm> listConditions() {
        return overview.clone().addAllAlarms(access.listConditions()).getAlarmsList();
    }

    synchronized void startTerm(long newTerm) {
        term = newTerm;
        isReplying = true;
        cursors.clear();
    }

    @Override
    public synchronized long getTerm() {
        return term;
    }

    /** The leader executes requests, and its replies are lost. */
    synchronized void stopReplies() {
        isReplying = false;
    }

    /** A paused parent executes its requests when it resumes. */
    synchronized void setPaused(boolean value) {
        isPaused = value;
        if (!value) {
            pausedRequests.forEach(Runnable::run);
            pausedRequests.clear();
        }
    }

    synchronized void setFeeding(boolean value) {
        isFeeding = value;
        sendFeed();
    }

    /** Affects only later gateways. */
    synchronized void removeBoundaryLinks() {
        inventory = inventory.toBuilder().clearBoundaryLinks().build();
    }

    /** For later gateways, makes child {@code index} a region, whose reads of drains get no reply. */
    synchronized void addSilentRegion(int index, String memberDomain) {
        ParentInventory.Builder changed = inventory.toBuilder();
        silentRegion =
                changed.getDomainsBuilder(index).addMemberDomains(memberDomain).getId();
        inventory = changed.build();
    }

    synchronized void setOverloaded(boolean value) {
        isOverloaded = value;
    }

    synchronized int getSequenceRequestCount() {
        return sequenceRequestCount;
    }

    synchronized int getDrainScanCount() {
        return drainScanCount;
    }

    synchronized int getSubmitCount() {
        return submitCount;
    }

    synchronized void updateOverview(Consumer<Overview.Builder> update) {
        update.accept(overview);
    }

    synchronized void updateFlows(List<String> ids, Consumer<FlowRecord.Builder> update) {
        for (String id : ids) {
            FlowRecord.Builder flow = Objects.requireNonNull(flows.get(id)).toBuilder();
            update.accept(flow);
            publishFlow(flow);
        }
        sendFeed();
    }

    /** Stores a record that no request of this fake creates, such as a receiver's. */
    synchronized void addFlow(FlowRecord.Builder flow) {
        publishFlow(flow);
        sendFeed();
    }

    synchronized void purgeDeletedFlows() {
        flows.values().removeIf(flow -> flow.getState() == FlowState.DELETED);
        feed.values().removeIf(flow -> flow.getState() == FlowState.DELETED);
        purgedSequence = sequence;
        FlowFeed.Builder message = FlowFeed.newBuilder().setSequence(sequence).setPurgedSequence(sequence);
        broadcast(LeaderMessage.newBuilder().setFeed(message).build());
    }

    synchronized void addConnection(Connection<LeaderMessage> connection) {
        connection.send(createLeadership());
    }

    synchronized void handleMessage(Connection<LeaderMessage> connection, GatewayMessage message) {
        if (isPaused) {
            pausedRequests.add(() -> handleMessage(connection, message));
        } else if (message.hasSubscribe()) {
            cursors.put(connection, message.getSubscribe().getAfterSequence());
        } else {
            LeaderMessage reply = access.executeRequest(message, this::executeRoutingRequest);
            boolean asksSilentRegion = message.getQuery().getGetDrainProgress().getFootprintsList().stream()
                    .anyMatch(footprint -> footprint.getDomain().equals(silentRegion));
            if (isReplying && !asksSilentRegion) {
                connection.send(
                        reply.toBuilder().setRequestId(message.getRequestId()).build());
            }
        }
        sendFeed();
    }

    private LeaderMessage executeRoutingRequest(GatewayMessage message) {
        LeaderMessage.Builder reply = LeaderMessage.newBuilder();
        switch (message.getBodyCase()) {
            case SUBMIT -> {
                submitCount++;
                SubmitReply.Builder outcomes = reply.getSubmitReplyBuilder();
                for (FlowChange change : message.getSubmit().getChangesList()) {
                    outcomes.addOutcomes(applyChange(change, message.getSubmit().getDryRun()));
                }
            }
            case GET_SEQUENCE, REPORT_CONDITIONS -> {
                sequenceRequestCount += message.hasGetSequence() ? 1 : 0;
                reply.getSequenceReplyBuilder().setSequence(sequence).setTimeMs(getWallTimeMs());
            }
            case GET_OVERVIEW -> reply.setOverview(overview.clone().addAllAlarms(access.listConditions()));
            case SET_QUARANTINE -> reply.setOutcome(setQuarantine(message.getSetQuarantine()));
            case COMMAND -> {
                if (message.getCommand().hasSetInteriorDrain()) {
                    drainRevisions.putRevisions(
                            message.getCommand().getSetInteriorDrain().getDomain(), ++revision);
                    reply.getOutcomeBuilder().setRevision(revision);
                } else if (message.getCommand().hasSwitchOver()) {
                    FlowRecord flow = Objects.requireNonNull(
                            flows.get(message.getCommand().getSwitchOver()));
                    if (message.getCommand().hasUnchangedSinceMs()
                            && flow.getChangedAtMs() > message.getCommand().getUnchangedSinceMs()) {
                        return reply.setOutcome(createRejection(Outcome.Code.REVISION_MISMATCH, "", ""))
                                .build();
                    }
                    publishFlow(flow.toBuilder().removePaths(0).addPaths(flow.getPaths(0)));
                    reply.getOutcomeBuilder().setRevision(flow.getPaths(1).getVersion());
                } else {
                    drains.applyChange(message.getCommand().getSetDrain());
                }
            }
            case QUERY -> reply.setOperationReply(describeDrains(message.getQuery()));
            default -> throw new AssertionError("unexpected request " + message.getBodyCase());
        }
        return reply.build();
    }

    /** Every drain is blocked by one pinned flow. */
    private OperationReply describeDrains(OperationQuery query) {
        OperationReply.Builder reply = OperationReply.newBuilder();
        if (query.hasGetDrainRevisions()) {
            return reply.setDrainRevisions(drainRevisions).build();
        }
        if (query.hasGetReoptimization()) {
            reply.getReoptimizationBuilder().setRemainingCount(flows.size());
            return reply.build();
        }
        if (query.hasAssessCut()) {
            flows.keySet().stream().sorted().skip(1).forEach(reply.getCutBuilder()::addReroutedFlows);
            flows.keySet().stream().sorted().limit(1).forEach(reply.getCutBuilder()::addStrandedFlows);
            return reply.build();
        }
        if (query.hasListDrains()) {
            return reply.setDrains(drains.createList()).build();
        }
        drainScanCount++;
        Drain drain = drains.findDrain(query.getGetDrainProgress().getElement());
        if (drain != null) {
            reply.getDrainProgressBuilder()
                    .setDrain(drain)
                    .addBlockedFlowsBuilder()
                    .setId("relay-1")
                    .getRefusalBuilder()
                    .setReason(RefusalReason.PINNED);
        }
        return reply.build();
    }

    private Outcome setQuarantine(SetQuarantine request) {
        for (int index = 0; index < inventory.getDomainsCount(); index++) {
            if (inventory.getDomains(index).getId().equals(request.getDomain())) {
                DomainStatus.Builder status = overview.getDomainsBuilder(index);
                if (request.hasExpectedRevision()) {
                    return ReleaseCondition.applyIfMet(
                            request, status.build(), release -> status.setState(TrustState.HEALTHY));
                }
                status.setState(request.getQuarantined() ? TrustState.QUARANTINED : TrustState.HEALTHY);
                return Outcome.getDefaultInstance();
            }
        }
        return createRejection(Outcome.Code.NOT_FOUND, "domain", request.getDomain());
    }

    private Outcome applyChange(FlowChange change, boolean isDryRun) {
        String id = change.hasPut() ? change.getPut().getId() : change.getDelete();
        FlowRecord stored = flows.getOrDefault(id, FlowRecord.getDefaultInstance());
        FlowSpec spec = change.hasPut() ? change.getPut() : stored.getSpec();
        if (isOverloaded) {
            return createRejection(Outcome.Code.OVERLOADED, "", "");
        } else if (!change.hasPut() && !stored.hasSpec()) {
            return createRejection(Outcome.Code.NOT_FOUND, "id", id);
        } else if (change.getMustExist() && !stored.hasSpec()) {
            return createRejection(Outcome.Code.REVISION_MISMATCH, "revision", "*");
        } else if (change.hasExpectedRevision() && change.getExpectedRevision() != stored.getRevision()) {
            return createRejection(Outcome.Code.REVISION_MISMATCH, "revision", "" + change.getExpectedRevision());
        } else if (spec.getSource().equals("unknown")) {
            return createRejection(Outcome.Code.INVALID, "source", spec.getSource());
        } else if (isDryRun) {
            return Outcome.getDefaultInstance();
        }
        publishFlow(FlowRecord.newBuilder()
                .setSpec(spec)
                .setRevision(++revision)
                .setState(change.hasPut() ? FlowState.PENDING : FlowState.DELETED));
        return Outcome.newBuilder().setRevision(revision).build();
    }

    private void publishFlow(FlowRecord.Builder builder) {
        feed.remove(flows.getOrDefault(builder.getSpec().getId(), FlowRecord.getDefaultInstance())
                .getSequence());
        FlowRecord flow =
                builder.setSequence(++sequence).setChangedAtMs(getWallTimeMs()).build();
        flows.put(flow.getSpec().getId(), flow);
        feed.put(sequence, flow);
        int sourceDomain = inventory.getEndpointsList().stream()
                .filter(endpoint -> endpoint.getId().equals(flow.getSpec().getSource()))
                .mapToInt(EndpointEntry::getDomain)
                .findAny()
                .orElse(0);
        access.recordFlowChange(flow, sourceDomain);
    }

    private void sendFeed() {
        for (Map.Entry<Connection<LeaderMessage>, Long> cursor : cursors.entrySet()) {
            while (isFeeding && cursor.getValue() < sequence) {
                List<FlowRecord> records = new ArrayList<>();
                for (FlowRecord flow : feed.tailMap(cursor.getValue(), false).values()) {
                    if (records.size() == FEED_MESSAGE_SIZE) {
                        break;
                    }
                    records.add(flow);
                }
                cursor.setValue(
                        records.size() < FEED_MESSAGE_SIZE
                                ? sequence
                                : records.get(records.size() - 1).getSequence());
                FlowFeed.Builder message = FlowFeed.newBuilder()
                        .addAllFlows(records)
                        .setSequence(cursor.getValue())
                        .setPurgedSequence(purgedSequence)
                        .setHasMore(cursor.getValue() < sequence);
                cursor.getKey().send(LeaderMessage.newBuilder().setFeed(message).build());
            }
        }
    }

    private void broadcast(LeaderMessage message) {
        cursors.keySet().forEach(connection -> connection.send(message));
    }

    private LeaderMessage createLeadership() {
        Leadership.Builder leadership =
                Leadership.newBuilder().setTerm(term).setInventory(inventory).setTokenSet(access.getTokenSet());
        return LeaderMessage.newBuilder().setLeadership(leadership).build();
    }

    private static Outcome createRejection(Outcome.Code code, String field, String value) {
        return Outcome.newBuilder()
                .setCode(code)
                .setField(field)
                .setValue(value)
                .setDetail("is rejected")
                .build();
    }

    @Override
    public long getTimeNs() {
        return System.nanoTime();
    }

    @Override
    public long getWallTimeMs() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        throw new AssertionError("the access services use no random numbers");
    }

    @Override
    public LeaderLog getLog() {
        return this;
    }

    @Override
    public void append(List<Write> writes, Runnable onCommit) {
        throw new AssertionError("the access services write through their writer");
    }

    @Override
    public void runOnWorker(Runnable task, Runnable onDone) {
        throw new AssertionError("the access services use no worker");
    }
}
