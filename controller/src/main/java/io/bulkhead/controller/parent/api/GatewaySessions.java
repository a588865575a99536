package io.bulkhead.controller.parent.api;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.parent.access.AccessServices;
import io.bulkhead.controller.parent.operations.Operations;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.Leadership;
import io.bulkhead.protocol.MemberStatus;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.SequenceReply;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Serves the gateways. Every reply waits for a commit, so it is neither lost in a failover nor from a deposed leader. */
public final class GatewaySessions implements PeerHandler<GatewayMessage, LeaderMessage> {
    private final long term;
    private final Environment environment;
    private final BoundaryTopology topology;
    private final LogBatch batch;
    private final ChangeFeed feed;
    private final RequestHandler requests;
    private final Operations operations;
    private final Supplier<Overview> overviews;
    private final Consumer<SetQuarantine> quarantines;
    private final AccessServices access;
    private final Set<Connection<LeaderMessage>> connections = new LinkedHashSet<>();

    public GatewaySessions(
            Environment environment,
            StoreContents store,
            BoundaryTopology topology,
            LogBatch batch,
            ChangeFeed feed,
            RequestHandler requests,
            Operations operations,
            Supplier<Overview> overviews,
            Consumer<SetQuarantine> quarantines) {
        this.environment = environment;
        this.topology = topology;
        this.batch = batch;
        this.feed = feed;
        this.requests = requests;
        this.operations = operations;
        this.overviews = overviews;
        this.quarantines = quarantines;
        term = environment.getLog().getTerm();
        access = new AccessServices(
                store,
                topology.getInventory().getAuditLogMib(),
                environment,
                batch::add,
                this::broadcast,
                () -> createOverview().getAlarmsList());
    }

    public AccessServices getAccess() {
        return access;
    }

    @Override
    public void onConnected(Connection<LeaderMessage> connection, String peerName) {
        connections.add(connection);
        Leadership leadership = Leadership.newBuilder()
                .setTerm(term)
                .setInventory(topology.getInventory())
                .setTokenSet(access.getTokenSet())
                .setRestoreTerm(access.getRestoreTerm())
                .build();
        connection.send(LeaderMessage.newBuilder().setLeadership(leadership).build());
    }

    @Override
    public void onMessage(Connection<LeaderMessage> connection, GatewayMessage message) {
        if (message.hasSubscribe()) {
            feed.subscribe(connection, message.getSubscribe().getAfterSequence());
            return;
        }
        if (message.hasQuery()) {
            operations.executeQuery(
                    message.getQuery(),
                    result -> batch.runAfterCommit(() -> connection.send(
                            result.setRequestId(message.getRequestId()).build())));
            return;
        }
        LeaderMessage reply = access.executeRequest(message, this::executeRequest).toBuilder()
                .setRequestId(message.getRequestId())
                .build();
        batch.runAfterCommit(() -> connection.send(reply));
    }

    @Override
    public void onDisconnected(Connection<LeaderMessage> connection) {
        connections.remove(connection);
        feed.unsubscribe(connection);
    }

    private void broadcast(LeaderMessage message) {
        batch.runAfterCommit(() -> List.copyOf(connections).forEach(connection -> connection.send(message)));
    }

    private LeaderMessage executeRequest(GatewayMessage message) {
        LeaderMessage.Builder reply = LeaderMessage.newBuilder();
        switch (message.getBodyCase()) {
            case SUBMIT ->
                reply.setSubmitReply(requests.handleSubmit(
                        message.getSubmit(), message.getCaller().getName()));
            case GET_SEQUENCE, REPORT_CONDITIONS ->
                reply.setSequenceReply(SequenceReply.newBuilder()
                        .setSequence(feed.getSequence())
                        .setTimeMs(environment.getWallTimeMs()));
            case COMMAND -> {
                Outcome outcome = operations.executeCommand(message.getCommand());
                if (message.getCommand().hasReoptimize() && outcome.getCode() == Outcome.Code.ACCEPTED) {
                    reply.getOperationReplyBuilder()
                            .setReoptimization(operations.getReoptimizationProgress().toBuilder()
                                    .setTerm(term));
                } else {
                    reply.setOutcome(outcome);
                }
            }
            case GET_INGRESS_USAGE -> reply.setIngressUsage(requests.getIngressUsage());
            case LIST_ORPHANS -> reply.setOrphanPage(requests.listOrphans(message.getListOrphans()));
            case DISCARD_ORPHANS -> reply.setSubmitReply(requests.discardOrphans(message.getDiscardOrphans()));
            case GET_OVERVIEW -> reply.setOverview(createOverview());
            case SET_QUARANTINE -> reply.setOutcome(setQuarantine(message.getSetQuarantine()));
            default ->
                reply.setOutcome(RequestHandler.buildError(
                        Outcome.Code.INVALID, "body", message.getBodyCase().name(), "is not supported"));
        }
        return reply.build();
    }

    private Overview createOverview() {
        return overviews.get().toBuilder().addAllAlarms(access.listConditions()).build();
    }

    private Outcome setQuarantine(SetQuarantine request) {
        if (topology.findDomain(request.getDomain()) == null
                && topology.findOwner(request.getDomain()) == BoundaryTopology.NO_DOMAIN) {
            return RequestHandler.buildError(
                    Outcome.Code.NOT_FOUND, "domain", request.getDomain(), "is not a known domain");
        }
        if (request.hasExpectedRevision()) {
            return ReleaseCondition.applyIfMet(request, findStatus(request.getDomain()), quarantines);
        }
        quarantines.accept(request);
        return Outcome.getDefaultInstance();
    }

    private DomainStatus findStatus(String id) {
        Overview overview = overviews.get();
        DomainEntry child = topology.findDomain(id);
        Stream<DomainStatus> matches = child != null
                ? overview.getDomainsList().stream().filter(status -> status.getNumber() == child.getNumber())
                : overview.getMembersList().stream()
                        .filter(member -> member.getId().equals(id))
                        .map(MemberStatus::getStatus);
        return matches.findAny().orElse(DomainStatus.getDefaultInstance());
    }
}
