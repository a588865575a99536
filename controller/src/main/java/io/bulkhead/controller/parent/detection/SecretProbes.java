package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.ProbeNonces;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.ProbeCommitment;
import io.bulkhead.protocol.Report;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Matches the secret that a route's destination has received with its source's commitment, in either order. A domain
 * cannot send such a probe on before it has arrived, even if a parent replica tells it all that it knows.
 */
public final class SecretProbes {
    /** Receives a probe under the nonce of its request. */
    public interface Listener {
        void onProbeReceived(Child destination, long nonce, long childTimeNs);
    }

    private static final long MATCH_TIMEOUT_NS = 3_000 * Timing.MS;

    private static final class Match {
        final long startNs;

        @Nullable
        ProbeCommitment commitment;

        @Nullable
        Child destination;

        long secret;
        long childTimeNs;

        Match(long startNs) {
            this.startNs = startNs;
        }
    }

    private final RouteTable routes;
    private final Listener listener;
    private final Map<Integer, Match> matchesByKey = new LinkedHashMap<>();

    public SecretProbes(RouteTable routes, Listener listener) {
        this.routes = routes;
        this.listener = listener;
    }

    public void handleReport(Child child, Report report, long nowNs) {
        Iterator<Match> oldest = matchesByKey.values().iterator();
        while (oldest.hasNext() && nowNs - oldest.next().startNs > MATCH_TIMEOUT_NS) {
            oldest.remove();
        }
        for (ProbeCommitment commitment : report.getProbeCommitmentsList()) {
            Route route = findRoute(commitment.getNonce());
            if (route != null && route.getSourceDomain() == child.number) {
                Match match = getOrAddMatch(commitment.getNonce(), nowNs);
                match.commitment = commitment;
                completeMatch(match);
            }
        }
        for (int index = 0; index < Math.min(report.getReceivedProbesCount(), report.getProbeTimesNsCount()); index++) {
            Route route = findRoute(report.getReceivedProbes(index));
            if (route != null && route.domains[route.links.length] == child.number) {
                Match match = getOrAddMatch(report.getReceivedProbes(index), nowNs);
                match.destination = child;
                match.secret = report.getReceivedProbes(index);
                match.childTimeNs = report.getProbeTimesNs(index);
                completeMatch(match);
            }
        }
    }

    private @Nullable Route findRoute(long nonce) {
        return ProbeNonces.hasSecretFlag(nonce) ? routes.findRoute(Route.getLabel(nonce)) : null;
    }

    private Match getOrAddMatch(long nonce, long nowNs) {
        return matchesByKey.computeIfAbsent(ProbeNonces.getKey(nonce), unused -> new Match(nowNs));
    }

    private void completeMatch(Match match) {
        ProbeCommitment commitment = match.commitment;
        Child destination = match.destination;
        if (commitment != null
                && destination != null
                && ProbeNonces.computeDigest(commitment.getNonce(), match.secret) == commitment.getDigest()) {
            matchesByKey.remove(ProbeNonces.getKey(match.secret));
            listener.onProbeReceived(destination, commitment.getNonce(), match.childTimeNs);
        }
    }
}
