package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.FailureHandler;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;

/** Holds back a known liar's reports that routes have failed. Each takes effect unless a later probe refutes it. */
final class DisputedFailures {
    /** For a probe to arrive. A route is probed at most once in this time, however often it is reported. */
    private static final long TIMEOUT_NS = 1_000 * Timing.MS;

    private static final class Dispute {
        final Route route;
        final long nonce;
        final long startNs;
        boolean isRefuted;
        boolean isReportedAgain;

        Dispute(Route route, long nonce, long startNs) {
            this.route = route;
            this.nonce = nonce;
            this.startNs = startNs;
        }
    }

    private final Environment environment;
    private final Children children;
    private final TrustRegistry trust;
    private final FailureHandler failures;
    private final Int2ObjectMap<Dispute> disputesByLabel = new Int2ObjectLinkedOpenHashMap<>();

    DisputedFailures(Environment environment, Children children, TrustRegistry trust, FailureHandler failures) {
        this.trust = trust;
        this.environment = environment;
        this.children = children;
        this.failures = failures;
    }

    /** Returns false if the route cannot be probed. */
    boolean disputeFailure(Route route, long nowNs) {
        Session source = children.findSession(route.getSourceDomain());
        Dispute dispute = disputesByLabel.get(route.label);
        if (dispute != null) {
            dispute.isReportedAgain = true;
        } else if (source != null) {
            long nonce = route.createNonce(environment.getRandom());
            disputesByLabel.put(route.label, new Dispute(route, nonce, nowNs));
            source.getOutbox().addProbes(route.issueProbe(nonce, nowNs));
        }
        return source != null;
    }

    void onProbeReceived(Child child, long nonce) {
        Dispute dispute = disputesByLabel.get(Route.getLabel(nonce));
        if (dispute != null && dispute.nonce == nonce) {
            dispute.isRefuted |= dispute.route.domains[dispute.route.links.length] == child.number;
        }
    }

    void endOverdueDisputes(long nowNs) {
        for (Dispute dispute : List.copyOf(disputesByLabel.values())) {
            Route route = dispute.route;
            if (trust.hasReleaseSince(route.domains, dispute.startNs)) {
                disputesByLabel.remove(route.label);
            } else if (nowNs - dispute.startNs >= TIMEOUT_NS) {
                disputesByLabel.remove(route.label);
                if (!dispute.isRefuted
                        || (dispute.isReportedAgain && route.isInUse() && !disputeFailure(route, nowNs))) {
                    failures.failRoute(route, "no probe refuted a quarantined domain's report", nowNs);
                }
            }
        }
    }
}
