package io.bulkhead.gateway;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.wire.Offer;
import io.bulkhead.attestation.wire.Output;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.attestation.wire.SessionInput;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Presents a {@link FakeParent} as two replicas that agree. They share its lock. */
final class FakeReplicas implements ConnectionListener<SignedInput, ReplicaOutput> {
    static final int REPLICA_COUNT = 2;

    private final FakeParent parent;
    private final Map<Connection<ReplicaOutput>, String> origins = new LinkedHashMap<>();
    private final Map<String, Session> sessions = new HashMap<>();

    FakeReplicas(FakeParent parent) {
        this.parent = parent;
    }

    void startGeneration(long generation) {
        synchronized (parent) {
            parent.startTerm(generation);
            sessions.clear();
            origins.keySet().forEach(this::sendOffer);
        }
    }

    /** Makes a gateway lag: it receives nothing until it next sends a request. */
    void delayOutputsUntilNextRequest(int gatewayIndex) {
        synchronized (parent) {
            sessions.forEach(
                    (origin, session) -> session.isDelayed |= origin.contains("gateway-" + gatewayIndex + ","));
        }
    }

    void keepSessionsAlive() {
        synchronized (parent) {
            sessions.values().forEach(session -> session.sendOutput(Output.newBuilder()));
        }
    }

    @Override
    public void onConnected(Connection<ReplicaOutput> connection, Identity peer) {
        synchronized (parent) {
            origins.put(connection, peer.toString());
            sendOffer(connection);
        }
    }

    @Override
    public void onMessage(Connection<ReplicaOutput> connection, SignedInput input) {
        synchronized (parent) {
            Session session = sessions.get(input.getOrigin());
            if (input.getGeneration() != parent.getTerm()) {
                return;
            }
            if (session == null ? input.getSequence() == 0 : input.getSession() > session.first.getSession()) {
                session = new Session(input);
                sessions.put(input.getOrigin(), session);
                parent.addConnection(session);
            } else if (session != null
                    && input.getSession() == session.first.getSession()
                    && input.getSequence() == session.inputCount) {
                session.executeInput(input);
            }
        }
    }

    @Override
    public void onDisconnected(Connection<ReplicaOutput> connection) {
        synchronized (parent) {
            origins.remove(connection);
        }
    }

    private void sendOffer(Connection<ReplicaOutput> connection) {
        Session session = sessions.get(origins.get(connection));
        connection.send(ReplicaOutput.newBuilder()
                .setOffer(Offer.newBuilder()
                        .setGeneration(parent.getTerm())
                        .setLastSession(session == null ? 0 : session.first.getSession()))
                .build());
    }

    private final class Session implements Connection<LeaderMessage> {
        private final SignedInput first;
        private final List<ReplicaOutput> unsentOutputs = new ArrayList<>();
        private boolean isDelayed;
        private long inputCount = 1;
        private long outputCount;

        Session(SignedInput first) {
            this.first = first;
        }

        @Override
        public void send(LeaderMessage message) {
            sendOutput(Output.newBuilder().setMessage(message.toByteString()));
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close(String reason) {
            sendOutput(Output.newBuilder().setCloseReason(reason));
        }

        void executeInput(SignedInput input) {
            inputCount++;
            try {
                SessionInput body = SessionInput.parseFrom(input.getBody());
                if (body.hasMessage()) {
                    isDelayed = false;
                    parent.handleMessage(this, GatewayMessage.parseFrom(body.getMessage()));
                }
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        }

        void sendOutput(Output.Builder output) {
            output.setGeneration(first.getGeneration())
                    .setSession(first.getSession())
                    .setSequence(outputCount++)
                    .setInputCount(inputCount);
            unsentOutputs.add(ReplicaOutput.newBuilder().setOutput(output).build());
            if (isDelayed) {
                return;
            }
            origins.forEach((connection, origin) -> {
                if (origin.equals(first.getOrigin())) {
                    unsentOutputs.forEach(connection::send);
                }
            });
            unsentOutputs.clear();
        }
    }
}
