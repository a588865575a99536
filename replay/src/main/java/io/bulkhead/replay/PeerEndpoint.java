package io.bulkhead.replay;

import io.bulkhead.agreement.AgreementStatus;
import io.bulkhead.agreement.HashedInput;
import io.bulkhead.agreement.PeerFault;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.InputSigner;
import io.bulkhead.attestation.wire.ConnectionLoss;
import io.bulkhead.attestation.wire.FaultReport;
import io.bulkhead.attestation.wire.Offer;
import io.bulkhead.attestation.wire.Output;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.attestation.wire.SessionInput;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Role;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One replica's connections to its children, gateways and administrators. It submits their inputs, and sends them the
 * released outputs. Thread-safe: the listener's methods run on I/O threads.
 */
public final class PeerEndpoint implements ConnectionListener<SignedInput, ReplicaOutput> {
    private record Arrival(long inputId, long timeNs) {}

    private static final class Link {
        final Identity peer;
        final String origin;
        final String account;
        volatile long generation;
        volatile long session;
        volatile Arrival lastArrival = new Arrival(0, 0);

        Link(Identity peer) {
            this.peer = peer;
            origin = peer.toString();
            account = getAccount(peer);
        }
    }

    private final Ordering ordering;
    private final InputSigner signer;
    private final long maxHeapBytes;

    private final Map<Connection<ReplicaOutput>, Link> links = new ConcurrentHashMap<>();
    private final Map<String, Connection<ReplicaOutput>> connectionsByOrigin = new LinkedHashMap<>();
    private final Map<String, Long> lastSessionsByOrigin = new HashMap<>();
    private final LongSupplier currentGeneration;
    private final LongSupplier clock;
    private long offeredGeneration;
    private long reportGeneration;
    private long reportCount;
    private long reportSession;
    /** Null unless this replica has been ready since its last report. */
    private @Nullable Map<Integer, PeerFault> reportedFaults;

    /**
     * @param reportSession the session of this replica's own inputs; higher at every start of the process
     * @param currentGeneration returns the generation whose inputs this replica orders, whether or not it executes them
     */
    public PeerEndpoint(
            Ordering ordering,
            InputSigner signer,
            long reportSession,
            long maxHeapBytes,
            LongSupplier currentGeneration,
            LongSupplier clock) {
        this.ordering = ordering;
        this.signer = signer;
        this.reportSession = reportSession;
        this.maxHeapBytes = maxHeapBytes;
        this.currentGeneration = currentGeneration;
        this.clock = clock;
    }

    /** The replicas of a child share one account. */
    static String getAccount(Identity peer) {
        return peer.role() + " " + peer.getPeerName();
    }

    @Override
    public synchronized void onConnected(Connection<ReplicaOutput> connection, Identity peer) {
        Link link = new Link(peer);
        links.put(connection, link);
        Connection<ReplicaOutput> earlier = connectionsByOrigin.put(link.origin, connection);
        if (earlier != null) {
            earlier.close("it has a newer connection");
        }
        sendOffer(link.origin);
    }

    @Override
    public void onMessage(Connection<ReplicaOutput> connection, SignedInput input) {
        Link link = Objects.requireNonNull(links.get(connection));
        if (!input.getOrigin().equals(link.origin)) {
            connection.close("the origin of an input is not " + link.origin);
            return;
        }
        link.generation = input.getGeneration();
        link.session = input.getSession();
        link.lastArrival = new Arrival(input.getSession() + input.getSequence(), clock.getAsLong());
        ordering.submit(new HashedInput(input, link.account));
    }

    @Override
    public synchronized void onDisconnected(Connection<ReplicaOutput> connection) {
        Link link = Objects.requireNonNull(links.remove(connection));
        if (connectionsByOrigin.remove(link.origin, connection)
                && link.session != 0
                && link.generation == currentGeneration.getAsLong()) {
            reportLoss(link);
        }
    }

    public void closeConnections(Predicate<Identity> isSelected, String reason) {
        links.forEach((connection, link) -> {
            if (isSelected.test(link.peer)) {
                connection.close(reason);
            }
        });
    }

    /** Tells the group which peers this replica finds faulty, if that has changed. Must be called once a second. */
    public synchronized void reportFaults(AgreementStatus status) {
        if (!status.isReady()) {
            reportedFaults = null;
            return;
        }
        startReports(status.generation());
        if (reportedFaults == null) {
            // Earlier reports may have been lost, which blocks their session.
            reportSession++;
            reportCount = 0;
        }
        if (!status.peerFaults().equals(reportedFaults)) {
            reportedFaults = status.peerFaults();
            FaultReport.Builder report = FaultReport.newBuilder();
            status.peerFaults().forEach((index, fault) -> report.putFaults(index, fault.name()));
            publishReport(SessionInput.newBuilder().setFaultReport(report).build());
        }
    }

    public long countConnections(Role role) {
        return links.values().stream().filter(link -> link.peer.role() == role).count();
    }

    /** Tells the peers which generation this replica executes; 0 for none. */
    synchronized void offerGeneration(long generation) {
        offeredGeneration = generation;
        lastSessionsByOrigin.clear();
        List.copyOf(connectionsByOrigin.keySet()).forEach(this::sendOffer);
    }

    /** An output for a peer that is not connected is dropped. The other replicas send it too. */
    synchronized void sendOutput(String origin, Output output) {
        if (output.getSequence() == 0 && output.getGeneration() == offeredGeneration) {
            lastSessionsByOrigin.put(origin, output.getSession());
            sendOffer(origin);
        }
        sendMessage(origin, ReplicaOutput.newBuilder().setOutput(output));
    }

    synchronized void sendBacklog() {
        List.copyOf(connectionsByOrigin.keySet())
                .forEach(
                        origin -> sendMessage(origin, ReplicaOutput.newBuilder().setHasBacklog(true)));
    }

    private void sendOffer(String origin) {
        Offer.Builder offer = Offer.newBuilder()
                .setGeneration(offeredGeneration)
                .setMaxHeapBytes(maxHeapBytes)
                .setLastSession(lastSessionsByOrigin.getOrDefault(origin, 0L));
        sendMessage(origin, ReplicaOutput.newBuilder().setOffer(offer));
    }

    private void sendMessage(String origin, ReplicaOutput.Builder message) {
        Connection<ReplicaOutput> connection = connectionsByOrigin.get(origin);
        if (connection != null) {
            Arrival arrival = Objects.requireNonNull(links.get(connection)).lastArrival;
            connection.send(message.setTimeNs(clock.getAsLong())
                    .setInputId(arrival.inputId)
                    .setInputTimeNs(arrival.timeNs)
                    .build());
        }
    }

    private void startReports(long generation) {
        if (generation != reportGeneration) {
            reportGeneration = generation;
            reportCount = 0;
            reportedFaults = null;
        }
    }

    private void reportLoss(Link link) {
        startReports(link.generation);
        publishReport(SessionInput.newBuilder()
                .setConnectionLoss(
                        ConnectionLoss.newBuilder().setOrigin(link.origin).setSession(link.session))
                .build());
    }

    private void publishReport(SessionInput body) {
        ordering.publish(new HashedInput(signer.signInput(SignedInput.newBuilder()
                .setGeneration(reportGeneration)
                .setSession(reportSession)
                .setSequence(reportCount++)
                .setBody(body.toByteString()))));
    }
}
