package io.bulkhead.controller.parent.update;

import com.google.common.collect.Lists;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Round;
import io.bulkhead.controller.parent.child.RoundBatch;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.state.Validity;
import io.bulkhead.model.PathPolicies;
import io.bulkhead.model.PathPolicy;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.PathRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;

/** Steps 2 and 3 of an update: has every domain install its hops, and proves each route with a probe. */
final class Installer implements RouteVerifier.Listener<Update> {
    /** A flow that joins a route has it probed again: a domain may have been compromised since. */
    private static final long MAX_PROOF_AGE_NS = 50 * Timing.MS;

    /** The updates that one step has prepared. Each is a round that awaits the domains of its hops. */
    private final class HopBatch implements Round.Listener {
        final RoundBatch rounds = new RoundBatch();

        /** By round. */
        final List<Update> preparedUpdates = new ArrayList<>();

        final Int2ObjectMap<IntList> roundsByDomain = new Int2ObjectOpenHashMap<>();
        private final IntList completedRounds = new IntArrayList();

        long startNs;

        void addDomain(Child child, Session session) {
            rounds.addDomain(child.number);
            roundsByDomain
                    .computeIfAbsent(child.number, unused -> addWaiter(child, session))
                    .add(rounds.getRoundCount());
        }

        private IntList addWaiter(Child child, Session session) {
            IntList awaiting = new IntArrayList();
            session.runWhenApplied(() -> confirmRounds(child, awaiting, round -> true));
            if (child.isRegion) {
                session.setPartialListener(pendingLabels -> confirmRounds(
                        child,
                        awaiting,
                        round -> preparedUpdates.get(round).newPaths.stream()
                                .noneMatch(path -> path.route != null && pendingLabels.contains(path.route.label))));
            }
            return awaiting;
        }

        private void confirmRounds(Child child, IntList awaiting, IntPredicate isConfirmed) {
            awaiting.forEach((int round) -> {
                if (isConfirmed.test(round)) {
                    rounds.addAnswer(round, child.number, LegAnswer.getDefaultInstance());
                }
            });
            long excessWaitNs = context.parent.deadlines().getExcessWaitNs(startNs);
            Prefetcher.forEachUpdate(
                    Lists.transform(completedRounds, preparedUpdates::get),
                    update -> onHopsApplied(update, child.number, excessWaitNs));
            completedRounds.clear();
        }

        @Override
        public void onAnswered(Round round, int lastDomain) {
            completedRounds.add(round.index());
        }
    }

    final RouteVerifier<Update> verifier;

    private final EngineContext context;
    private final ActiveUpdates updates;
    private final Committer committer;
    private final FailureHandler failures;

    private final List<Update> verifiedUpdates = new ArrayList<>();
    private HopBatch openBatch = new HopBatch();

    Installer(EngineContext context, ActiveUpdates updates, Committer committer, FailureHandler failures) {
        this.context = context;
        this.updates = updates;
        this.committer = committer;
        this.failures = failures;

        verifier = new RouteVerifier<>(context.parent, this);
    }

    void prepareUpdate(Update update, Step.Agreed agreed, long nowNs) {
        if (context.parent.routes().isFull()) {
            updates.restartUpdate(update, nowNs);
            return;
        }

        update.survivor = agreed.keepsSurvivor() ? update.survivor : null;

        update.newPaths = createPaths(update, agreed, nowNs);
        if (update.isProvisional) {
            update.newPaths.forEach(path -> context.paths.setValidity(path, Validity.PROVISIONAL));
        } else if (update.ignoresUncontractedSrlgs) {
            SrlgClaims.invalidateClaimants(update, context);
        }
        update.enterPhase(Update.Phase.PREPARING, nowNs);
        update.minProofNs = nowNs - MAX_PROOF_AGE_NS;
        for (Flow direction : update.flow.getDirections()) {
            // The domain of a direction's ingress keeps the first legs until the commit.
            Objects.requireNonNull(context.children.getSource(direction).getSession())
                    .getOutbox()
                    .addPreparedHolds(direction.key);
        }
        IntList hopDomains = listHopDomains(update.newPaths);
        if (hopDomains.isEmpty()) {
            verifyUpdate(update, nowNs);
            return;
        }
        hopDomains.forEach((int domain) -> awaitHops(update.flow, domain));
        openBatch.startNs = nowNs;
        openBatch.preparedUpdates.add(update);
        update.awaitHops(openBatch.rounds.closeRound(openBatch));
    }

    /** A path has the same version in both directions. */
    private List<Path> createPaths(Update update, Step.Agreed agreed, long nowNs) {
        PathPolicy policy = PathPolicies.fromSpec(update.spec);
        List<Path> paths = new ArrayList<>(2);
        for (PathRecord record : agreed.newPaths()) {
            paths.add(context.paths.createPath(
                    update.flow, record, context.parent.counters().issueVersion(), policy, nowNs));
        }
        Flow reverse = update.flow.getReverse();
        for (int index = 0; reverse != null && index < agreed.reversePaths().size(); index++) {
            paths.add(context.paths.createPath(
                    reverse, agreed.reversePaths().get(index), paths.get(index).version, policy, nowNs));
        }
        return paths;
    }

    private static IntList listHopDomains(List<Path> paths) {
        IntList domains = new IntArrayList();
        for (Path path : paths) {
            Route route = path.route;
            for (int index = route == null ? 0 : route.getFirstHopIndex() + 1;
                    route != null && index < route.domains.length;
                    index++) {
                if (!domains.contains(route.domains[index])) {
                    domains.add(route.domains[index]);
                }
            }
        }
        return domains;
    }

    /** Ends the step's batch, before any of its hops is sent. */
    void closeBatch() {
        if (!openBatch.preparedUpdates.isEmpty()) {
            openBatch = new HopBatch();
        }
    }

    /** The hops travel in the same Commands as the release, so the domain never sees the capacity as free. */
    private void awaitHops(Flow flow, int domain) {
        Child child = context.children.getChild(domain);
        // The end of a session ends the updates that hold anything in it.
        Session session = Objects.requireNonNull(child.getSession());
        releaseHold(flow, domain, session);
        if (flow.getReverse() != null) {
            releaseHold(flow.getReverse(), domain, session);
        }
        openBatch.addDomain(child, session);
    }

    private static void releaseHold(Flow direction, int domain, Session session) {
        if (domain != direction.source.getDomain()) {
            session.getOutbox().addReleasedHolds(direction.key);
        }
    }

    void onHopsApplied(Update update, int lastDomain, long excessWaitNs) {
        if (update.getPhase() == Update.Phase.PREPARING && !update.isWaiting()) {
            update.demand.chargeDomain(lastDomain, excessWaitNs);
            verifyUpdate(update, context.parent.getTimeNs());
        }
    }

    private void verifyUpdate(Update update, long nowNs) {
        update.enterPhase(Update.Phase.VERIFYING, nowNs);
        context.timeline.recordPhase(update.task, RerouteTimeline.Phase.PREPARED, nowNs);
        for (Path path : update.newPaths) {
            if (path.route != null && !isProven(path.route, update)) {
                verifier.verifyRoute(path.route, update, nowNs);
            }
        }
        commitIfVerified(update);
        if (isWaiting(update) && update.generation == update.task.generation) {
            context.log.writeOffer(update.flow, update.revision, update.newPaths, context.parent.batch());
        }
    }

    private static boolean isProven(Route route, Update update) {
        return route.getVerifiedNs() >= update.minProofNs;
    }

    @Override
    public boolean isWaiting(Update update) {
        return update.getPhase() == Update.Phase.VERIFYING;
    }

    @Override
    public void onProbeArrived(Route route, List<Update> waiters) {
        context.paths.markVerified(route, context.parent.getTimeNs());
        verifiedUpdates.addAll(waiters);
    }

    @Override
    public void onTimeout(Route route, List<Update> waiters, long nowNs) {
        if (!route.isVerified()) {
            failures.failUnverifiedRoute(route, nowNs);
        } else {
            // Whether the route's installed flows must move is for the detectors to decide.
            for (Update update : waiters) {
                FailureHistory.penalizeDomains(
                        update.flow, failures.listLeaves(route).getLeaves().toIntArray(), nowNs);
                updates.restartUpdate(update, nowNs);
            }
        }
    }

    /** Commits the updates for which a probe has arrived since the last call, if they await no other. */
    void commitVerifiedUpdates() {
        Prefetcher.forEachUpdate(verifiedUpdates, this::commitIfVerified);
        verifiedUpdates.clear();
    }

    private void commitIfVerified(Update update) {
        // An update of an older generation is cancelled when its flow is reconciled.
        if (!isWaiting(update) || update.generation != update.task.generation) {
            return;
        }
        for (Path path : update.newPaths) {
            if (path.route != null && !isProven(path.route, update)) {
                return;
            }
        }
        updates.commitUpdate(update);
        committer.commitUpdate(update);
    }
}
