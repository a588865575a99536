package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Deadlines;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.Step;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Steps 2 and 3 of an update: has every domain install its hops, and proves each new route with a probe. */
public final class Installer {
    /** A switch may still drop the first probe after its barrier reply, so the first repeats come soon. */
    private static final long FIRST_PROBE_INTERVAL_NS = 50 * Timing.MS;

    /** A flow that joins a route has it probed again, unless the parent is busy: a domain may have turned since. */
    private static final long MAX_PROOF_AGE_NS = 50 * Timing.MS;

    private static final class Verification {
        final Route route;
        final long startNs;
        final List<Update> waiters = new ArrayList<>(2);
        long nextProbeNs;
        int probeCount;

        Verification(Route route, long startNs) {
            this.route = route;
            this.startNs = startNs;
        }
    }

    private final Environment environment;
    private final BoundaryLedger ledger;
    private final RouteTable routes;
    private final Children children;
    private final ActiveUpdates updates;
    private final Committer committer;
    private final FailureHandler failures;
    private final Long2ObjectLinkedOpenHashMap<Verification> verificationsByNonce =
            new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Route, Verification> verificationsByRoute = new HashMap<>();
    private final List<Update> verifiedUpdates = new ArrayList<>();
    private final Int2ObjectMap<IntArrayList> openRoundsByDomain = new Int2ObjectOpenHashMap<>();
    private RoundBatch openRounds = new RoundBatch();

    public Installer(
            Environment environment,
            BoundaryLedger ledger,
            RouteTable routes,
            Children children,
            ActiveUpdates updates,
            Committer committer,
            FailureHandler failures) {
        this.environment = environment;
        this.ledger = ledger;
        this.routes = routes;
        this.children = children;
        this.updates = updates;
        this.committer = committer;
        this.failures = failures;
    }

    void prepare(Update update, Step.Agreed agreed, long nowNs) {
        if (routes.isFull()) {
            updates.restart(update, nowNs);
            return;
        }
        ledger.release(update.heldLinks, update.bandwidthKbps);
        update.heldLinks = Update.NO_LINKS;
        if (!agreed.keepsSurvivor()) {
            update.survivor = null;
        }
        update.newPaths = new ArrayList<>(2);
        update.negotiation = null;
        IntArrayList hopDomains = new IntArrayList();
        for (PathRecord record : agreed.newPaths()) {
            update.newPaths.add(routes.createPath(update.flow, record, nowNs));
        }
        Flow reverse = update.flow.getReverse();
        for (int index = 0; reverse != null && index < agreed.reversePaths().size(); index++) {
            long version = update.newPaths.get(index).version;
            update.newPaths.add(routes.createPath(reverse, agreed.reversePaths().get(index), version, nowNs));
        }
        for (Path path : update.newPaths) {
            int firstIndex = path.route != null && path.route.hasPrefix() ? 0 : 1;
            for (int index = firstIndex; path.route != null && index < path.route.domains.length; index++) {
                if (!hopDomains.contains(path.route.domains[index])) {
                    hopDomains.add(path.route.domains[index]);
                }
            }
        }
        update.enterPhase(Update.Phase.PREPARING, nowNs);
        if (hopDomains.isEmpty()) {
            verify(update, nowNs);
            return;
        }
        hopDomains.forEach((int domain) -> awaitHops(update, domain));
        update.awaited = openRounds.closeRound(update);
    }

    /** Ends the step's batch, before any of its hops is sent. */
    void closeBatch() {
        if (!openRoundsByDomain.isEmpty()) {
            openRounds = new RoundBatch();
            openRoundsByDomain.clear();
        }
    }

    /** The hops travel in the same Commands as the release, so the domain never sees the capacity as free. */
    private void awaitHops(Update update, int domain) {
        updates.releaseHopHolds(update, domain);
        openRounds.addDomain(domain);
        IntArrayList domainRounds = openRoundsByDomain.get(domain);
        (domainRounds == null ? addWaiter(domain) : domainRounds).add(openRounds.getRoundCount());
    }

    /** Returns the list for the rounds of this step that await {@code domain}. */
    private IntArrayList addWaiter(int domain) {
        RoundBatch batch = openRounds;
        IntArrayList domainRounds = new IntArrayList();
        openRoundsByDomain.put(domain, domainRounds);
        // The end of a session ends the updates that hold anything in it.
        Objects.requireNonNull(children.findSession(domain))
                .runWhenApplied(() -> onHopsApplied(batch, domainRounds, domain));
        return domainRounds;
    }

    private void onHopsApplied(RoundBatch batch, IntArrayList domainRounds, int domain) {
        List<Update> prepared = new ArrayList<>();
        domainRounds.forEach((int round) -> {
            if (batch.addAnswer(round, domain, LegAnswer.getDefaultInstance())) {
                prepared.add(batch.getUpdate(round));
            }
        });
        long nowNs = environment.getTimeNs();
        prepared.forEach(update -> {
            if (update.phase == Update.Phase.PREPARING) {
                verify(update, nowNs);
            }
        });
    }

    private void verify(Update update, long nowNs) {
        update.enterPhase(Update.Phase.VERIFYING, nowNs);
        update.awaited = null;
        update.minProofNs = updates.isBusy() ? Long.MIN_VALUE : nowNs - MAX_PROOF_AGE_NS;
        updates.recordPhase(update, RerouteTimeline.Phase.PREPARED, nowNs);
        for (Path path : update.newPaths) {
            Route route = path.route;
            if (route != null && !route.isFailed() && !isProven(route, update)) {
                verificationsByRoute
                        .computeIfAbsent(route, unverified -> beginVerification(unverified, nowNs))
                        .waiters
                        .add(update);
            }
        }
        commitIfVerified(update);
    }

    private static boolean isProven(Route route, Update update) {
        return route.isVerified() && route.getVerifiedNs() >= update.minProofNs;
    }

    private Verification beginVerification(Route route, long nowNs) {
        Verification verification = new Verification(route, nowNs);
        long nonce = route.createNonce(environment.getRandom());
        verificationsByNonce.put(nonce, verification);
        sendProbe(nonce, verification, nowNs);
        return verification;
    }

    private void sendProbe(long nonce, Verification verification, long nowNs) {
        Session session = children.findSession(verification.route.getSourceDomain());
        if (session != null) {
            session.getOutbox().addProbes(verification.route.issueProbe(nonce, nowNs));
        }
        verification.nextProbeNs = nowNs + (FIRST_PROBE_INTERVAL_NS << Math.min(verification.probeCount++, 2));
    }

    public void onProbeReceived(Child child, long nonce) {
        Verification verification = verificationsByNonce.get(nonce);
        // A transit domain sees the nonce too, but cannot vouch for the rest of the route.
        if (verification == null || verification.route.domains[verification.route.links.length] != child.number) {
            return;
        }
        verificationsByNonce.remove(nonce);
        verificationsByRoute.remove(verification.route);
        acceptRoute(verification);
    }

    private void acceptRoute(Verification verification) {
        verification.route.setVerified(true);
        verification.route.setVerifiedNs(environment.getTimeNs());
        verifiedUpdates.addAll(verification.waiters);
    }

    /** Commits the updates for which a probe has arrived since the last call, if they await no other. */
    public void commitVerifiedUpdates() {
        verifiedUpdates.forEach(this::commitIfVerified);
        verifiedUpdates.clear();
    }

    private void commitIfVerified(Update update) {
        // An update of an older generation is cancelled when its flow is reconciled.
        if (update.phase != Update.Phase.VERIFYING || update.generation != update.flow.getGeneration()) {
            return;
        }
        for (Path path : update.newPaths) {
            if (path.route != null && !isProven(path.route, update)) {
                return;
            }
        }
        updates.complete(update);
        committer.offerPaths(update);
    }

    private void handleTimeout(Verification verification, long nowNs) {
        Route route = verification.route;
        if (route.isReached() && !route.hasLoss()) {
            // After their last counter, probes share a meter that any other route's source can fill.
            acceptRoute(verification);
        } else if (route.isVerified()) {
            verification.waiters.forEach(update -> avoidRoute(update, route, nowNs));
        } else {
            failures.failUnverifiedRoute(route, updates.isBusy(), nowNs);
        }
    }

    /** Whether the route's installed flows must move is for {@link RouteMonitor} to decide. */
    private void avoidRoute(Update update, Route route, long nowNs) {
        if (update.phase == Update.Phase.VERIFYING) {
            FailureHandler.strikeDomains(update.flow, route, 0, route.links.length, nowNs);
            updates.restart(update, nowNs);
        }
    }

    /** Repeats lost probes, and fails the routes that none has got through. */
    public void repeatProbes(Deadlines deadlines, long nowNs) {
        long timeoutNs = Timing.STEP_TIMEOUT_NS + deadlines.getCongestionNs();
        for (long nonce : verificationsByNonce.keySet().toLongArray()) {
            Verification verification = verificationsByNonce.get(nonce);
            Route route = verification.route;
            if (nowNs < verification.nextProbeNs) {
                continue;
            }
            boolean isAwaited =
                    verification.waiters.stream().anyMatch(update -> update.phase == Update.Phase.VERIFYING);
            if (!isAwaited || nowNs - verification.startNs > timeoutNs) {
                verificationsByNonce.remove(nonce);
                verificationsByRoute.remove(route);
                if (isAwaited && route.isInUse()) {
                    handleTimeout(verification, nowNs);
                }
            } else if (nowNs >= verification.nextProbeNs + deadlines.getMedianLagNs()) {
                sendProbe(nonce, verification, nowNs);
            }
        }
    }
}
