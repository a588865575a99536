package io.bulkhead.simulator.runtime;

import static io.bulkhead.simulator.runtime.Scheduler.MICROSECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.protocol.Connection;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * One end of a TCP connection: ordered, delayed at random, and stalled while either host is isolated.
 *
 * @param <M> the type of the messages that this end sends
 */
public final class Endpoint<M> implements Connection<M> {
    private static final long RETRANSMISSION_INTERVAL_NS = 30 * MILLISECOND_NS;
    private static final double DELAY_SPIKE_PROBABILITY = 0.01;
    private static final int MAX_WRITABLE_BACKLOG = 64;

    /** The two ends of one connection. */
    public record Pair<A, B>(Endpoint<A> client, Endpoint<B> server) {}

    private record Segment(long arrivalNs, Runnable delivery) {}

    private final Scheduler scheduler;
    private final Host host;
    private final Host peerHost;
    private final ArrayDeque<Segment> inFlight = new ArrayDeque<>();
    private Endpoint<?> peer = this;
    private Consumer<M> peerReceiver = message -> {};
    private Runnable closeListener = () -> {};
    private boolean isClosed;

    private Endpoint(Scheduler scheduler, Host host, Host peerHost) {
        this.scheduler = scheduler;
        this.host = host;
        this.peerHost = peerHost;
        host.addEndpoint(this);
    }

    public static <A, B> Pair<A, B> connect(Scheduler scheduler, Host clientHost, Host serverHost) {
        Endpoint<A> client = new Endpoint<>(scheduler, clientHost, serverHost);
        Endpoint<B> server = new Endpoint<>(scheduler, serverHost, clientHost);
        client.peer = server;
        server.peer = client;
        return new Pair<>(client, server);
    }

    /** Sets what the peer's process does with each message that this end sends. */
    public void setPeerReceiver(Consumer<M> receiver) {
        peerReceiver = receiver;
    }

    /** Sets what this end's process does when it learns that the connection is closed. */
    public void setCloseListener(Runnable listener) {
        closeListener = listener;
    }

    @Override
    public void send(M message) {
        if (!isClosed) {
            transmit(() -> {
                if (!peer.isClosed) {
                    peerReceiver.accept(message);
                }
            });
        }
    }

    @Override
    public boolean isWritable() {
        return !isClosed && inFlight.size() < MAX_WRITABLE_BACKLOG;
    }

    /** As with a TCP reset, the peer may lose any suffix of what was sent. */
    @Override
    public void close(String reason) {
        if (isClosed) {
            return;
        }
        markClosed();
        while (inFlight.size() > 1 && scheduler.drawChance(0.5)) {
            inFlight.removeLast();
        }
        transmit(peer::markClosed);
    }

    private void markClosed() {
        if (!isClosed) {
            isClosed = true;
            host.removeEndpoint(this);
            host.schedule(0, () -> closeListener.run());
        }
    }

    private void transmit(Runnable delivery) {
        Conditions conditions = scheduler.getConditions();
        long maxDelayNs = scheduler.drawChance(DELAY_SPIKE_PROBABILITY)
                ? conditions.maxDelaySpikeNs()
                : conditions.maxMessageDelayNs();
        long delayNs = scheduler.getRandom().nextLong(50 * MICROSECOND_NS, maxDelayNs)
                + host.getMessageDelayNs()
                + peerHost.getMessageDelayNs();
        inFlight.add(new Segment(scheduler.getNowNs() + delayNs, delivery));
        if (inFlight.size() == 1) {
            scheduler.schedule(delayNs, this::deliverFirst);
        }
    }

    private void deliverFirst() {
        if (!peerHost.isAlive()) {
            inFlight.clear();
            return;
        }
        if (!host.canExchangeWith(peerHost)) {
            scheduler.schedule(RETRANSMISSION_INTERVAL_NS, this::deliverFirst);
            return;
        }
        Runnable delivery = inFlight.remove().delivery();
        if (!inFlight.isEmpty()) {
            scheduler.schedule(Math.max(0, inFlight.element().arrivalNs() - scheduler.getNowNs()), this::deliverFirst);
        }
        peerHost.execute(delivery);
    }
}
