package io.bulkhead.controller.parent.inspection;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.DiversityGroup;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.StateRecovery;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.Bottleneck;
import io.bulkhead.protocol.LegProperties;
import io.bulkhead.protocol.Report;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the paths that a child confirmed with a false latency, without an SRLG, without capacity, or with the wrong legs. A child that has stopped
 * lying cannot know which those are, so after each of its sessions opens, all paths through it are inspected.
 */
public final class PathInspector {
    /** Lets the repairs that follow a failover go first. */
    private static final long ROUTINE_DELAY_NS = 2_000 * Timing.MS;

    /** With these limits for each tick, no child can make inspections take more than a small share of the parent's time. */
    private static final int MAX_PATHS_PER_TICK = 1_000;

    private static final int MAX_FLOWS_PER_TICK = 4_000;
    private static final long MIN_PASS_INTERVAL_NS = 250 * Timing.MS;

    /** A liar can keep the parent busy. Passes wait again only after it has been idle for as long. An overload of the parent extends it. */
    private static final long MAX_YIELD_NS = 6_000 * Timing.MS;

    private static final class Pass {
        final BitSet domains;
        final ArrayDeque<Child> remainingSources;
        final ArrayDeque<Flow> remainingFlows = new ArrayDeque<>();
        final BottleneckLoads loads = new BottleneckLoads();
        int openRoundCount;

        Pass(BitSet domains, List<Child> sources) {
            this.domains = domains;
            remainingSources = new ArrayDeque<>(sources);
        }

        boolean hasNextFlow() {
            while (remainingFlows.isEmpty() && !remainingSources.isEmpty()) {
                remainingFlows.addAll(remainingSources.remove().ingressFlows);
            }
            return !remainingFlows.isEmpty();
        }

        /** An unsurveyed flow's paths may exist only in an old log, and would count as load on a bottleneck. */
        boolean includesPath(Path path) {
            return path.isPlacedHere()
                    && !StateRecovery.isUnsurveyed(path.direction)
                    && (path.route == null
                            ? domains.get(path.direction.source.getDomain())
                            : Arrays.stream(path.route.domains).anyMatch(domains::get));
        }
    }

    private final ParentContext parent;
    private final UpdateEngine engine;
    private final InspectionRounds rounds;

    /** By child number. */
    private final long[] dueTimesNs;

    private final BitSet releasedDomains = new BitSet();
    private @Nullable Pass pass;
    private long nextPassNs = Long.MIN_VALUE;
    private long lastSessionNs;
    private long passCount;
    private long busyNs = Long.MIN_VALUE;
    private long yieldStartNs = Long.MIN_VALUE;
    private long releasedNs = Long.MIN_VALUE;
    private BottleneckLoads lastLoads = new BottleneckLoads();

    public PathInspector(ParentContext parent, UpdateEngine engine) {
        this.parent = parent;
        this.engine = engine;
        rounds = new InspectionRounds(parent, domain -> schedulePass(domain, ROUTINE_DELAY_NS));
        dueTimesNs = new long[parent.topology().getDomainCount()];
        Arrays.fill(dueTimesNs, Long.MAX_VALUE);
    }

    public long getPassCount() {
        return passCount;
    }

    public void onChildReleased(Child child) {
        releasedDomains.set(child.number);
    }

    public void onSessionOpened(Child child) {
        lastSessionNs = parent.getTimeNs();
        schedulePass(child.number, releasedDomains.get(child.number) ? 0 : ROUTINE_DELAY_NS);
        releasedNs = releasedDomains.get(child.number) ? lastSessionNs : releasedNs;
        releasedDomains.clear(child.number);
    }

    public void handleReport(Child child, Report report) {
        report.getInspectionRepliesList().forEach(reply -> rounds.onReply(child.number, reply));
        if (report.getNeedsInspection() && child.isRegion) {
            schedulePass(child.number, 0);
        }
    }

    private void schedulePass(int domain, long delayNs) {
        dueTimesNs[domain] = Math.min(dueTimesNs[domain], parent.getTimeNs() + delayNs);
    }

    /** The results are parallel to {@code parts}, which may be held or in use. A bottleneck among them starts no pass. */
    public void inspectParts(List<InspectedPart> parts, Consumer<List<LegProperties>> onResult) {
        rounds.inspectParts(parts, false, onResult);
    }

    /** Inspects the legs of a region's parent. The capacity of a bottleneck is what the region's own paths leave. */
    public void inspectInheritedLegs(List<InspectedPart> parts, Consumer<List<LegProperties>> onResult) {
        Long2LongMap ownLoadsKbps = new Long2LongOpenHashMap();
        rounds.inspectParts(
                parts,
                true,
                legs -> onResult.accept(legs.stream()
                        .map(leg -> subtractOwnLoads(leg, ownLoadsKbps))
                        .toList()));
    }

    private LegProperties subtractOwnLoads(LegProperties leg, Long2LongMap cachedLoadsKbps) {
        LegProperties.Builder reduced = leg.toBuilder();
        LongUnaryOperator sumLoadKbps = lastLoads::sumBandwidthsKbps;
        for (Bottleneck.Builder bottleneck : reduced.getBottlenecksBuilderList()) {
            long ownKbps = cachedLoadsKbps.computeIfAbsent(bottleneck.getId(), sumLoadKbps);
            bottleneck.setAvailableKbps(Math.max(0, bottleneck.getAvailableKbps() - ownKbps));
        }
        return reduced.build();
    }

    /** A pass costs about as much as the repairs of a cut. A released child's does not wait, since its legs are likely false. */
    private boolean yieldsToRepairs(long nowNs) {
        if (engine.getQueuedCount() + engine.getUpdateCount()
                > parent.getSettings().busyUpdateCount()) {
            yieldStartNs = busyNs < nowNs - MAX_YIELD_NS ? nowNs : yieldStartNs;
            busyNs = nowNs;
        }
        return busyNs > nowNs - parent.getSettings().deadlineNs()
                && yieldStartNs > parent.deadlines().findStartNs(MAX_YIELD_NS)
                && releasedNs < nowNs - MAX_YIELD_NS;
    }

    public void runTick(long nowNs) {
        rounds.expireRounds(nowNs);
        if (yieldsToRepairs(nowNs)) {
            return;
        }
        if (pass == null && nowNs >= nextPassNs) {
            pass = startPassIfDue(nowNs);
        }
        if (pass == null) {
            return;
        }
        inspectNextPaths(pass);
        if (pass.openRoundCount == 0 && !pass.hasNextFlow()) {
            pass.loads.evictExcessPaths(engine.validator::evictPath);
            lastLoads = pass.loads;
            pass = null;
            passCount++;
        }
    }

    private @Nullable Pass startPassIfDue(long nowNs) {
        BitSet domains = new BitSet();
        for (int domain = 0; domain < dueTimesNs.length; domain++) {
            if (dueTimesNs[domain] <= nowNs) {
                dueTimesNs[domain] = Long.MAX_VALUE;
                domains.set(domain);
                nextPassNs = nowNs + MIN_PASS_INTERVAL_NS;
            }
        }
        return domains.isEmpty() ? null : new Pass(domains, listSources(domains));
    }

    /** Returns the children in which a path through {@code domains} starts. */
    private List<Child> listSources(BitSet domains) {
        List<Child> children = parent.children().getAll();
        BitSet sources = (BitSet) domains.clone();
        if (domains.cardinality() < children.size()) {
            parent.routes().copyRoutesInDomains(domains).forEach(route -> sources.set(route.getSourceDomain()));
        }
        return children.stream().filter(child -> sources.get(child.number)).toList();
    }

    private void inspectNextPaths(Pass current) {
        List<Path> paths = new ArrayList<>();
        for (int count = 0;
                count < MAX_FLOWS_PER_TICK && paths.size() < MAX_PATHS_PER_TICK && current.hasNextFlow();
                count++) {
            for (Path path : current.remainingFlows.remove().copyHeldPaths()) {
                if (current.includesPath(path) && path.getState() == PathState.LIVE) {
                    paths.add(path);
                } else if (current.includesPath(path)
                        && path.getState() != PathState.DRAINING
                        && path.createdNs <= lastSessionNs) {
                    // It was confirmed in an earlier session, and may yet become live.
                    current.domains.stream().forEach(domain -> schedulePass(domain, ROUTINE_DELAY_NS));
                }
            }
        }
        current.openRoundCount++;
        List<@Nullable Path> partners = new ArrayList<>();
        paths.forEach(path -> partners.add(findPartner(path)));
        // Of two members of a group that share a private SRLG, the later one moves.
        for (Path path : List.copyOf(paths)) {
            for (Path other : DiversityGroup.listOtherPaths(path)) {
                if (other.flow.key < path.flow.key) {
                    paths.add(path);
                    partners.add(other);
                }
            }
        }
        rounds.inspectParts(
                IntStream.range(0, paths.size())
                        .mapToObj(index -> InspectedPart.of(paths.get(index), partners.get(index)))
                        .toList(),
                true,
                results -> applyResults(current, paths, partners, results));
    }

    /** Returns the active path for a standby. Paths of an earlier revision may have had other rules. */
    private static @Nullable Path findPartner(Path path) {
        Path active = path.direction.getPaths().get(0);
        return active != path && active.isPlacedHere() && path.direction.getPathsRevision() == path.flow.getRevision()
                ? active
                : null;
    }

    private void applyResults(
            Pass current, List<Path> paths, List<@Nullable Path> partners, List<LegProperties> results) {
        current.openRoundCount--;
        for (int index = 0; index < paths.size(); index++) {
            Path path = paths.get(index);
            Path partner = partners.get(index);
            LegProperties actual = results.get(index);
            engine.validator.correctPath(path, actual);
            if (actual.getIsInvalid() && partner != null && partner.getState() != PathState.LIVE) {
                current.domains.stream().forEach(domain -> schedulePass(domain, ROUTINE_DELAY_NS));
            } else if (actual.getIsInvalid() && path.getState() == PathState.LIVE) {
                engine.validator.rejectPath(path);
            }
            if (partner == null || partner.flow == path.flow) {
                actual.getBottlenecksList().forEach(bottleneck -> current.loads.addPath(path, bottleneck));
            }
        }
    }
}
