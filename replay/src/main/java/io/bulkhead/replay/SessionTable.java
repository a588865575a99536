package io.bulkhead.replay;

import com.google.common.collect.MapMaker;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.wire.ConnectionLoss;
import io.bulkhead.attestation.wire.SessionInput;
import io.bulkhead.transport.Identity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import javax.security.auth.x500.X500Principal;

/** Turns the ordered inputs into the connections, messages and disconnections that the controller sees. */
final class SessionTable {
    private final StateMachine machine;
    private final StateMachine.Factory factory;
    private final GroupAlarms alarms;
    private final Executor helpers;
    private final Map<String, ReplaySession<?, ?>> sessionsByOrigin = new ConcurrentHashMap<>();

    /** Those of {@link #startDecoding}, by the input's identity. */
    private final Map<SignedInput, ReplaySession<?, ?>.Decoding> decodings =
            new MapMaker().weakKeys().makeMap();

    private final Map<String, Identity> identitiesByOrigin = new HashMap<>();
    private final Map<String, Allowance> allowancesByAccount = new HashMap<>();
    private final List<ReplaySession<?, ?>> openSessions = new ArrayList<>();
    private List<PendingOutput> outputs = new ArrayList<>();

    SessionTable(StateMachine machine, StateMachine.Factory factory, GroupAlarms alarms, Executor helpers) {
        this.machine = machine;
        this.factory = factory;
        this.alarms = alarms;
        this.helpers = helpers;
    }

    /** Has helpers decode the large messages of a batch that waits for the controller. Thread-safe, and changes no result. */
    void startDecoding(List<SignedInput> inputs) {
        for (SignedInput input : inputs) {
            ReplaySession<?, ?> session = sessionsByOrigin.get(input.getOrigin());
            if (session != null
                    && session.number == input.getSession()
                    && input.getBody().size() >= ReplaySession.MIN_HELPER_MESSAGE_BYTES) {
                ReplaySession<?, ?>.Decoding decoding =
                        session.new Decoding(decodeBody(input).getMessage());
                decoding.start(helpers);
                decodings.put(input, decoding);
            }
        }
    }

    /** Makes two passes, so that helpers decode the later messages while the controller handles the first. */
    void executeInputs(List<SignedInput> inputs, long nowNs) {
        openSessions.forEach(session -> session.runDueActions(nowNs));
        List<Runnable> actions = new ArrayList<>(inputs.size());
        for (SignedInput input : inputs) {
            Identity peer = identitiesByOrigin.computeIfAbsent(
                    input.getOrigin(), origin -> Identity.fromSubject(new X500Principal(origin)));
            if (peer.isControllerOf(Identity.PARENT_GROUP)) {
                actions.add(() -> recordReport(peer, decodeBody(input), nowNs));
            } else if (input.getSequence() == 0) {
                prepareOpening(peer, input, nowNs, actions);
            } else {
                prepareInput(input, nowNs, actions);
            }
        }
        actions.forEach(Runnable::run);
        removeClosedSessions();
    }

    /** Returns the outputs of the batch. */
    List<PendingOutput> finishBatch(long nowNs) {
        removeClosedSessions();
        openSessions.forEach(session -> session.keepAlive(nowNs));
        return takeOutputs();
    }

    List<PendingOutput> takeOutputs() {
        List<PendingOutput> finished = outputs;
        outputs = new ArrayList<>();
        return finished;
    }

    boolean hasHadSession() {
        return !sessionsByOrigin.isEmpty();
    }

    int getSessionCount() {
        return openSessions.size();
    }

    private void prepareOpening(Identity peer, SignedInput input, long nowNs, List<Runnable> actions) {
        StateMachine.Endpoint<?, ?> endpoint = machine.findEndpoint(peer);
        if (endpoint == null) {
            return;
        }
        Allowance allowance = allowancesByAccount.computeIfAbsent(
                PeerEndpoint.getAccount(peer), unused -> new Allowance(endpoint.limits()));
        ReplaySession<?, ?> session =
                new ReplaySession<>(peer, input.getSession(), endpoint, allowance, output -> outputs.add(output));
        ReplaySession<?, ?> previous = sessionsByOrigin.put(input.getOrigin(), session);
        actions.add(() -> {
            if (previous != null) {
                previous.close("session " + session.number + " replaces it");
                removeClosedSessions();
            }
            openSessions.add(session);
            session.open(nowNs);
        });
    }

    private void prepareInput(SignedInput input, long nowNs, List<Runnable> actions) {
        ReplaySession<?, ?>.Decoding started = decodings.remove(input);
        ReplaySession<?, ?> session = sessionsByOrigin.get(input.getOrigin());
        if (session == null || session.number != input.getSession() || session.isClosed()) {
            return;
        }
        SessionInput body = decodeBody(input);
        actions.add(() -> session.countInput(body));
        if (body.hasMessage()) {
            Runnable delivery = session.prepareDelivery(body.getMessage(), started, helpers);
            actions.add(() ->
                    session.runInOrder(body.getMessage().size(), nowNs, () -> deliverMessage(session.peer, delivery)));
        } else if (body.hasCloseReason()) {
            actions.add(() -> session.runInOrder(0, nowNs, () -> session.close("the peer closed it")));
        } else if (body.hasFalseOutput()) {
            actions.add(() -> alarms.addFalseOutput(session.peer, body.getFalseOutput(), nowNs));
        }
    }

    private void deliverMessage(Identity peer, Runnable delivery) {
        try {
            delivery.run();
        } catch (RuntimeException e) {
            factory.onPeerFailure(peer);
            throw e;
        }
    }

    private void recordReport(Identity replica, SessionInput report, long nowNs) {
        if (report.hasFaultReport()) {
            alarms.setFaultReport(replica.name(), report.getFaultReport());
            return;
        }
        ConnectionLoss loss = report.getConnectionLoss();
        ReplaySession<?, ?> session = sessionsByOrigin.get(loss.getOrigin());
        if (session != null && session.number == loss.getSession() && openSessions.contains(session)) {
            session.recordConnectionLoss(replica.name(), nowNs);
        }
    }

    private void removeClosedSessions() {
        for (ReplaySession<?, ?> session :
                openSessions.stream().filter(ReplaySession::isClosed).toList()) {
            openSessions.remove(session);
            session.notifyDisconnection();
        }
    }

    /** A malformed body closes its session. The message is not copied. */
    private static SessionInput decodeBody(SignedInput input) {
        CodedInputStream stream = input.getBody().newCodedInput();
        stream.enableAliasing(true);
        try {
            return DiscardUnknownFieldsParser.wrap(SessionInput.parser()).parseFrom(stream);
        } catch (InvalidProtocolBufferException e) {
            return SessionInput.newBuilder().setCloseReason("malformed input").build();
        }
    }
}
