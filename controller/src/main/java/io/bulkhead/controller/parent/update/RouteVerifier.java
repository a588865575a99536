package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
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

    private static final class Verification<T> {
        final Route route;
        final long nonce;
        final long startNs;
        final boolean wasDormant;
        final List<T> waiters = new ArrayList<>(2);
        long nextProbeNs;
        int probeCount;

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
            session.getOutbox().addProbes(verification.route.issueProbe(verification.nonce, nowNs));
        }
        verification.nextProbeNs = nowNs + (FIRST_PROBE_INTERVAL_NS << Math.min(verification.probeCount++, 2));
    }

    public void onProbeReceived(int domain, long nonce) {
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
            boolean isOverdue =
                    parent.deadlines().getWaitNs(verification.startNs) > computeTimeoutNs(verification.route);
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
            } else if (nowNs >= verification.nextProbeNs + parent.deadlines().getMedianLagNs()) {
                sendProbe(verification, nowNs);
            }
        }
    }

    /** A lost probe can implicate two transit domains, which share one deadline. The second attempt has the last quarter. */
    private long computeTimeoutNs(Route route) {
        long deadlineNs = parent.getSettings().deadlineNs();
        // Only an unusually long route needs more, so a false latency of ordinary size gains a liar no time.
        long timeoutNs = Math.max(deadlineNs * 3 / 4, route.getLatencyNs() + deadlineNs / 2);
        return route.links.length > 2 ? timeoutNs : Math.max(timeoutNs, deadlineNs);
    }

    public boolean hasRoutes() {
        return !verificationsByLabel.isEmpty();
    }
}
