package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.Report;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;

/** Sends probes along routes until one arrives, or the deadline passes. */
public final class RouteVerifier<T> {
    /** Receives the waiters of a route. */
    public interface Listener<T> {
        boolean isWaiting(T waiter);

        void onProbeArrived(Route route, List<T> waiters);

        void onTimeout(Route route, List<T> waiters, long nowNs);
    }

    /** A switch may still drop the first probe after its barrier reply, so the first repeats come soon. */
    private static final long FIRST_PROBE_INTERVAL_NS = 50 * Timing.MS;

    /** For the switches of a route to pass a probe on, and for the last to report it. */
    private static final long FORWARDING_TIME_NS = 100 * Timing.MS;

    private static final class Verification<T> {
        final Route route;
        final long nonce;
        final long startNs;
        final boolean wasDormant;
        final List<T> waiters = new ArrayList<>(2);
        long nextProbeNs;
        long lastProbeNs;
        int probeCount;

        /** By then the first probe has arrived, unless it is lost. The maximum until its source has confirmed sending it. */
        long arrivalNs = Long.MAX_VALUE;

        Verification(Route route, long nonce, long startNs) {
            this.route = route;
            this.nonce = nonce;
            this.startNs = startNs;
            wasDormant = route.isDormant();
        }
    }

    private final ParentContext parent;
    private final Listener<T> listener;
    private final Int2ObjectMap<Verification<T>> verificationsByLabel = new Int2ObjectLinkedOpenHashMap<>();

    /** See {@link Prefetcher}. */
    @SuppressWarnings("unused")
    private long checksum;

    public RouteVerifier(ParentContext parent, Listener<T> listener) {
        this.parent = parent;
        this.listener = listener;
    }

    public void verifyRoute(Route route, T waiter, long nowNs) {
        Verification<T> verification = verificationsByLabel.get(route.label);
        if (verification == null || verification.route != route) {
            verification = new Verification<>(
                    route, route.createNonce(parent.environment().getRandom()), nowNs);
            verificationsByLabel.put(route.label, verification);
            sendProbe(verification, nowNs);
        }
        if (!route.isDormant()) {
            route.beginProbeWait(nowNs);
        }
        verification.waiters.add(waiter);
    }

    private void sendProbe(Verification<T> verification, long nowNs) {
        Session session = parent.children().findSession(verification.route.getSourceDomain());
        if (session != null) {
            session.getOutbox()
                    .addProbes(Session.memoizeSize(verification.route.issueProbe(verification.nonce, nowNs)));
        }
        verification.lastProbeNs = nowNs;
        verification.nextProbeNs = nowNs + (FIRST_PROBE_INTERVAL_NS << Math.min(verification.probeCount++, 2));
    }

    public void onProbesReceived(int domain, Report report) {
        for (int start = 0;
                hasRoutes() && start < report.getReceivedProbesCount();
                start += Prefetcher.PARTITION_SIZE) {
            int end = Math.min(report.getReceivedProbesCount(), start + Prefetcher.PARTITION_SIZE);
            prefetchVerifications(report, start, end);
            for (int index = start; index < end; index++) {
                onProbeReceived(domain, report.getReceivedProbes(index));
            }
        }
    }

    private void prefetchVerifications(Report report, int start, int end) {
        List<Verification<T>> verifications = new ArrayList<>(end - start);
        for (int index = start; index < end; index++) {
            Verification<T> verification = verificationsByLabel.get(Route.getLabel(report.getReceivedProbes(index)));
            if (verification != null) {
                verifications.add(verification);
            }
        }
        for (Verification<T> verification : verifications) {
            checksum += verification.waiters.size() + verification.route.getProbedNs();
        }
        for (Verification<T> verification : verifications) {
            checksum += verification.route.domains.length + verification.route.links.length;
        }
    }

    private void onProbeReceived(int domain, long nonce) {
        Verification<T> verification = verificationsByLabel.get(Route.getLabel(nonce));
        // A transit domain sees the nonce too, but cannot vouch for the rest of the route.
        if (verification != null
                && verification.nonce == nonce
                && verification.route.domains[verification.route.links.length] == domain) {
            verificationsByLabel.remove(verification.route.label);
            Route route = verification.route;
            if (verification.wasDormant && !route.isDormant()) {
                // The probe may have crossed hops that are still dormant.
                verification.waiters.forEach(waiter -> verifyRoute(route, waiter, parent.getTimeNs()));
            } else {
                route.endProbeWait();
                listener.onProbeArrived(route, verification.waiters);
            }
        }
    }

    /** Repeats lost probes, and ends the verifications that are overdue or that nobody awaits. */
    public void repeatProbes(long nowNs) {

        for (Verification<T> verification : List.copyOf(verificationsByLabel.values())) {
            long waitNs = parent.deadlines().getWaitNs(verification.startNs);
            if (verification.arrivalNs == Long.MAX_VALUE
                    && hasApplied(verification.route.getSourceDomain(), verification.startNs)) {
                verification.arrivalNs = nowNs + verification.route.getLatencyNs() + FORWARDING_TIME_NS;
            }
            boolean isOverdue = waitNs > getMinTimeoutNs()
                    && waitNs > computeTimeoutNs(verification.route)
                    && nowNs - verification.startNs > parent.children().getQueueingNs(verification.route)
                    && isMissing(verification);
            if (nowNs < verification.nextProbeNs && !isOverdue) {
                continue;
            }
            Route route = verification.route;
            verification.waiters.removeIf(waiter -> !listener.isWaiting(waiter));
            if (verification.waiters.isEmpty() || route.isFailed()) {
                verificationsByLabel.remove(route.label);
                route.endProbeWait();
            } else if (isOverdue) {
                verificationsByLabel.remove(route.label);
                listener.onTimeout(route, verification.waiters, nowNs);
                if (!verificationsByLabel.containsKey(route.label)) {
                    route.endProbeWait();
                }
            } else if (nowNs >= verification.nextProbeNs + parent.deadlines().getMedianLagNs()
                    && hasApplied(route.getSourceDomain(), verification.lastProbeNs)) {
                sendProbe(verification, nowNs);
            }
        }
    }

    /** A slow source sends a probe late, and a slow destination reports it late. Neither says anything about the route. The limit of a session's lag bounds the wait. */
    private boolean isMissing(Verification<T> verification) {
        Route route = verification.route;
        return verification.arrivalNs != Long.MAX_VALUE
                && hasApplied(route.domains[route.links.length], verification.arrivalNs);
    }

    /** Returns whether {@code domain} has applied the commands that were sent at {@code timeNs}, or has no session to wait for. */
    private boolean hasApplied(int domain, long timeNs) {
        Session session = parent.children().findSession(domain);
        return session == null || session.getLastAppliedNs() >= timeNs;
    }

    /** A lost probe can implicate two transit domains, which share one deadline. The second attempt has the last quarter. */
    private long computeTimeoutNs(Route route) {
        long deadlineNs = parent.getSettings().deadlineNs();
        // Only an unusually long route needs more, so a false latency of ordinary size gains a liar no time.
        long timeoutNs = Math.max(getMinTimeoutNs(), route.getLatencyNs() + deadlineNs / 2);
        // Until the next heartbeat, the start of a backlog counts in full, which three quarters of a deadline cannot
        // absorb.
        boolean hasBacklog = parent.deadlines().getMedianLagNs() > deadlineNs;
        return route.links.length > 2 && !hasBacklog ? timeoutNs : Math.max(timeoutNs, deadlineNs);
    }

    private long getMinTimeoutNs() {
        return parent.getSettings().deadlineNs() * 3 / 4;
    }

    public boolean hasRoutes() {
        return !verificationsByLabel.isEmpty();
    }
}
