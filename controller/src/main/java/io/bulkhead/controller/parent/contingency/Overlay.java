package io.bulkhead.controller.parent.contingency;

import io.bulkhead.allocation.DomainCosts;
import io.bulkhead.allocation.TopologyView;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.protocol.PlanCommand;
import io.bulkhead.protocol.PlanReport;
import io.bulkhead.protocol.Risk;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The network as it would be after one risk has failed: its view and its ledger here, and their counterparts in the domains.
 *
 * <p>A domain that has a part of the risk is a <em>participant</em>, with one bit in a mask. Its word counts only for the paths that
 * its own part breaks.
 */
final class Overlay {
    /** Stands for the participants beyond the 63rd, whose reports trigger nothing. */
    private static final long UNCOUNTED_PARTICIPANT = Long.MIN_VALUE;

    /** Bounds what a lying domain can make the parent remember. */
    private static final int MAX_BROKEN_LEG_COUNT = 1 << 17;

    /** One domain's side of the overlay. */
    private static final class Part {
        /** As {@link Overlay#saltLegId} returns them. */
        final LongSet brokenLegIds = new LongOpenHashSet(0);

        /** The session in which the domain was given the overlay. */
        @Nullable
        Session session;

        PlanCommand.@Nullable Builder outbox;

        @Nullable
        DomainCosts costs;

        boolean hasAnswered;
        boolean isIncomplete;
        long participant;
    }

    final Risk risk;

    /** The plan answers a what-if. It is never installed, logged or activated. */
    final boolean isWhatIf;

    final BoundaryLedger ledger;
    final BitSet failedLinks = new BitSet();

    private final long planId;
    private final long salt;
    private final ParentContext parent;
    private final BoundaryTopology topology;
    private final Part[] parts;
    private final int[] participantDomains = new int[Long.SIZE];
    private long allParticipants;
    private long damagedParticipants;
    private long failedParticipants;
    private @Nullable TopologyView view;
    private @Nullable TopologyView baseView;

    Overlay(ParentContext parent, long planId, Risk risk, boolean isWhatIf) {
        this.isWhatIf = isWhatIf;
        this.parent = parent;
        this.planId = planId;
        salt = parent.environment().getRandom().nextLong();
        this.risk = risk;
        topology = parent.topology();
        ledger = parent.ledger().createOverlay();
        parts = new Part[topology.getDomainCount()];
        Arrays.setAll(parts, domain -> new Part());
        for (BoundaryLink link : topology.getInventory().getBoundaryLinksList()) {
            failedLinks.set(
                    link.getNumber(),
                    risk.hasSharedSrlg()
                            ? link.getSharedSrlgsList().contains(risk.getSharedSrlg())
                            : risk.hasBoundaryLink() && risk.getBoundaryLink() == link.getNumber());
            if (isFailedDomain(topology.getFromDomain(2 * link.getNumber()))
                    || isFailedDomain(topology.getToDomain(2 * link.getNumber()))) {
                failedLinks.set(link.getNumber());
            }
        }
    }

    boolean isFailedDomain(int domain) {
        return risk.hasFailedDomain() && risk.getFailedDomain() == domain;
    }

    /** Returns whether the domain's present session has the overlay. */
    boolean isAttached(int domain) {
        return parts[domain].session != null
                && parts[domain].session == parent.children().findSession(domain);
    }

    boolean hasAnswered(int domain) {
        return parts[domain].hasAnswered && isAttached(domain);
    }

    void attachDomain(int domain, Session session) {
        Part part = parts[domain];
        part.session = session;
        // A region has no overlays. Only a what-if includes one.
        part.hasAnswered = parent.children().getChild(domain).isRegion;
        part.outbox = null;
        PlanCommand.Builder command = getOutbox(domain)
                .setIsWhatIf(isWhatIf)
                .setRisk(risk.hasInteriorId() && risk.getDomain() != domain ? Risk.getDefaultInstance() : risk);
        failedLinks.stream()
                .filter(link -> topology.findExit(domain, link) >= 0)
                .forEach(command::addFailedPorts);
    }

    /** Returns the command that {@link #sendCommands} sends next, if the domain is attached then. */
    PlanCommand.Builder getOutbox(int domain) {
        Part part = parts[domain];
        if (part.outbox == null) {
            part.outbox = PlanCommand.newBuilder().setPlan(planId);
        }
        return part.outbox;
    }

    void sendCommands() {
        for (int domain = 0; domain < parts.length; domain++) {
            Part part = parts[domain];
            if (part.outbox != null && isAttached(domain)) {
                Objects.requireNonNull(part.session).getOutbox().addPlans(part.outbox);
            }
            part.outbox = null;
        }
    }

    /** Frees a real path in the overlay for a {@code sign} of -1, and takes that back for 1. */
    void chargePath(Path path, long sign) {
        long changeKbps = sign * path.bandwidthKbps;
        getOutbox(path.direction.source.getDomain())
                .addLegIds(path.getRecord().getFirstLegId())
                .addLegChangesKbps(changeKbps);
        Route route = path.route;
        for (int hop = 0; route != null && hop < route.links.length; hop++) {
            ledger.reserve(route.links[hop], changeKbps);
            getOutbox(route.domains[hop + 1]).addLegIds(route.getLegId(hop)).addLegChangesKbps(changeKbps);
        }
    }

    /** Tells the new session of {@code domain} that {@code path} is free. */
    void freeLegs(Path path, int domain) {
        topology.visitLegs(
                path.direction.source.getDomain(),
                path.getRecord(),
                domain,
                legId -> getOutbox(domain).addLegIds(legId).addLegChangesKbps(-path.bandwidthKbps));
    }

    /** Returns whether {@code domain} may have a part of the risk, and could not name all legs on it. */
    boolean isIncomplete(int domain) {
        return parts[domain].isIncomplete
                && (risk.hasSharedSrlg() || (risk.hasInteriorId() && risk.getDomain() == domain));
    }

    void applyReport(int domain, PlanReport report) {
        Part part = parts[domain];
        if (report.getState() != PlanReport.State.UNCHANGED) {
            part.isIncomplete = hasAnswered(domain) ? part.isIncomplete : report.getIsIncomplete();
            part.hasAnswered = true;
            setState(domain, report.getState());
        }
        for (int index = 0;
                index < report.getBrokenLegIdsCount() && part.brokenLegIds.size() < MAX_BROKEN_LEG_COUNT;
                index++) {
            part.brokenLegIds.add(saltLegId(report.getBrokenLegIds(index)));
        }
    }

    private void setState(int domain, PlanReport.State state) {
        Part part = parts[domain];
        if (state != PlanReport.State.NO_PART && part.participant == 0) {
            part.participant = allParticipants == -1L ? UNCOUNTED_PARTICIPANT : allParticipants + 1;
            allParticipants |= part.participant;
            participantDomains[Long.numberOfTrailingZeros(part.participant)] = domain;
        }
        boolean isFailed = state == PlanReport.State.FAILED && part.participant != UNCOUNTED_PARTICIPANT;
        failedParticipants = isFailed ? failedParticipants | part.participant : failedParticipants & ~part.participant;
        damagedParticipants = isFailed || state == PlanReport.State.DAMAGED
                ? damagedParticipants | part.participant
                : damagedParticipants & ~part.participant;
    }

    void setCosts(int domain, DomainCosts costs) {
        parts[domain].costs = costs;
        view = null;
    }

    TopologyView getView() {
        if (view == null || baseView != parent.network().getView()) {
            baseView = parent.network().getView();
            Map<Integer, DomainCosts> costsByDomain = new TreeMap<>();
            for (int domain = 0; domain < parts.length; domain++) {
                DomainCosts costs = parts[domain].costs;
                if (costs != null && parent.network().isAvailable(domain)) {
                    costsByDomain.put(domain, costs);
                }
            }
            view = parent.network().createView(failedLinks, costsByDomain);
        }
        return view;
    }

    /** Returns the flows that the risk may damage, some of them twice. */
    ArrayDeque<Flow> listCandidateFlows() {
        ArrayDeque<Flow> flows = new ArrayDeque<>();
        for (Route route : parent.routes().getRoutes()) {
            if (findParticipants(route) != 0) {
                route.paths.forEach(path -> flows.add(path.flow));
            }
        }
        for (Child child : parent.children().getAll()) {
            if (!parts[child.number].brokenLegIds.isEmpty() || isFailedDomain(child.number)) {
                child.ingressFlows.forEach(direction -> flows.add(direction.owner));
            }
        }
        return flows;
    }

    List<Path> listBrokenPaths(Flow flow) {
        List<Path> broken = new ArrayList<>(0);
        for (Path path : flow.getPaths()) {
            if (findParticipants(path) != 0) {
                broken.add(path);
            }
        }
        return broken;
    }

    /** Returns the participants whose parts break {@code path}; none if the risk spares it. */
    long findParticipants(Path path) {
        return findParticipant(path.flow.source.getDomain(), path.getRecord().getFirstLegId())
                | (path.route == null ? 0 : findParticipants(path.route));
    }

    long findParticipants(Route route) {
        long participants = 0;
        for (int index = 0; index < route.links.length; index++) {
            participants |= findParticipant(route.domains[index + 1], route.getLegId(index));
            if (failedLinks.get(route.getPort(index))) {
                participants |= parts[route.domains[index]].participant
                        | parts[route.domains[index + 1]].participant
                        | (isWhatIf ? UNCOUNTED_PARTICIPANT : 0);
            }
        }
        return participants;
    }

    private long findParticipant(int domain, long legId) {
        if (isFailedDomain(domain)) {
            return UNCOUNTED_PARTICIPANT;
        }
        Part part = parts[domain];
        return part.participant != 0 && part.brokenLegIds.contains(saltLegId(legId)) ? part.participant : 0;
    }

    /** A bijection that keeps a domain from choosing leg IDs whose hashes collide. */
    private long saltLegId(long legId) {
        return HashCommon.murmurHash3(legId ^ salt);
    }

    IntStream streamDomains(long participants) {
        return BitSet.valueOf(new long[] {participants}).stream().map(bit -> participantDomains[bit]);
    }

    /** Forgets what the domain has reported down, and tells it that no activation follows. */
    void dismissFailure(int domain) {
        if ((parts[domain].participant & damagedParticipants) != 0) {
            setState(domain, PlanReport.State.INTACT);
            getOutbox(domain).setIsDismissed(true);
        }
    }

    /** Returns the domains of which each can make {@code domain} report damage: itself, and its neighbours across the risk. */
    BitSet findCauses(int domain) {
        BitSet causes = new BitSet();
        causes.set(domain);
        failedLinks.stream()
                .filter(link -> topology.findExit(domain, link) >= 0)
                .forEach(link -> {
                    causes.set(topology.getFromDomain(2 * link));
                    causes.set(topology.getToDomain(2 * link));
                });
        return causes;
    }

    /** Returns the domains of which each can have caused all reports that a part has failed. */
    BitSet findCommonCauses() {
        BitSet causes = new BitSet();
        causes.set(0, parts.length);
        streamDomains(failedParticipants).forEach(domain -> causes.and(findCauses(domain)));
        return causes;
    }

    long getAllParticipants() {
        return allParticipants;
    }

    long getFailedParticipants() {
        return failedParticipants;
    }

    boolean isDamaged() {
        return damagedParticipants != 0;
    }

    boolean isWhollyFailed() {
        return failedParticipants != 0 && failedParticipants == allParticipants;
    }
}
