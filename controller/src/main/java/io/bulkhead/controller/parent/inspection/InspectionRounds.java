package io.bulkhead.controller.parent.inspection;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.common.primitives.UnsignedInts;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.operations.PathPart;
import io.bulkhead.controller.parent.operations.RegionQueries;
import io.bulkhead.model.network.LinkCapacities;
import io.bulkhead.protocol.Bottleneck;
import io.bulkhead.protocol.Inspection;
import io.bulkhead.protocol.InspectionReply;
import io.bulkhead.protocol.LegProperties;
import io.bulkhead.protocol.LegQuery;
import io.bulkhead.protocol.Overbooking;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.PathSrlgs;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Asks the children about their legs of some paths, and joins the untrusted replies for each path. */
final class InspectionRounds {
    /** These bound the work that one reply can cause. A later pass finds further bottlenecks. */
    private static final int MAX_BOTTLENECKS_PER_LEG = 16;

    private static final int MAX_SRLGS_PER_LEG = 256;

    /** Preemption needs all of them, so a leg with more counts as incomplete. */
    private static final int MAX_OVERBOOKINGS_PER_LEG = 1_024;

    private static final class ChildQuery {
        /** Each leg's index in the request. */
        final Map<LegQuery, Integer> indexes = new LinkedHashMap<>();

        @Nullable
        Session session;

        @Nullable
        List<LegProperties> reply;

        /** The child is still lying, and may stop without a new session. */
        boolean hasOmittedLegs;

        LegProperties getProperties(LegQuery leg) {
            int index = Objects.requireNonNull(indexes.get(leg));
            return reply != null && index < reply.size() ? reply.get(index) : LegProperties.getDefaultInstance();
        }
    }

    private record Round(
            List<InspectedPart> parts,
            Map<Integer, ChildQuery> queries,
            long startNs,
            boolean reportsUnsettled,
            Consumer<List<LegProperties>> onResult) {
        boolean isAnswered() {
            return queries.values().stream().allMatch(query -> query.reply != null);
        }
    }

    private final ParentContext parent;
    private final BoundaryTopology topology;
    private final IntConsumer onUnsettled;
    private final Long2ObjectLinkedOpenHashMap<Round> roundsById = new Long2ObjectLinkedOpenHashMap<>();
    private long lastRequestId;

    /** {@code onUnsettled} receives the number of each child that is late, omits a leg, or is at a bottleneck. */
    InspectionRounds(ParentContext parent, IntConsumer onUnsettled) {
        this.parent = parent;
        this.onUnsettled = onUnsettled;
        topology = parent.topology();
    }

    /** The results are parallel to {@code parts}. They omit the legs of a child that is absent or late, so they are lower bounds. */
    void inspectParts(List<InspectedPart> parts, boolean reportsUnsettled, Consumer<List<LegProperties>> onResult) {
        Round round = new Round(parts, new TreeMap<>(), parent.getTimeNs(), reportsUnsettled, onResult);
        for (InspectedPart part : parts) {
            for (PathPart.Visit visit : part.listVisits(topology)) {
                ChildQuery query = round.queries().computeIfAbsent(visit.domain(), unused -> new ChildQuery());
                query.indexes.putIfAbsent(visit.leg(), query.indexes.size());
            }
        }
        long requestId = ++lastRequestId;
        roundsById.put(requestId, round);
        round.queries().forEach((domain, query) -> sendQuery(domain, query, requestId));
        if (round.isAnswered()) {
            finishRound(roundsById.remove(requestId));
        }
    }

    private void sendQuery(int domain, ChildQuery query, long requestId) {
        Session session = parent.children().findSession(domain);
        query.session = session;
        if (session == null) {
            // Its next Hello has its paths inspected again.
            query.reply = List.of();
        } else {
            session.getOutbox()
                    .addInspections(
                            Inspection.newBuilder().setRequestId(requestId).addAllLegs(query.indexes.keySet()));
        }
    }

    void onReply(int domain, InspectionReply reply) {
        Round round = roundsById.get(reply.getRequestId());
        ChildQuery query = round == null ? null : round.queries().get(domain);
        if (round != null && query != null && query.reply == null) {
            query.reply = reply.getLegsList();
            query.hasOmittedLegs = reply.getLegsCount() < query.indexes.size();
            if (round.isAnswered()) {
                finishRound(roundsById.remove(reply.getRequestId()));
            }
        }
    }

    void expireRounds(long nowNs) {
        long timeoutNs = RegionQueries.getTimeoutNs(topology);
        for (long requestId : roundsById.keySet().toLongArray()) {
            Round round = roundsById.get(requestId);
            round.queries().forEach((domain, query) -> {
                if (query.reply == null && query.session != parent.children().findSession(domain)) {
                    query.reply = List.of();
                }
            });
            if (round.isAnswered() || parent.deadlines().getWaitNs(round.startNs()) > timeoutNs) {
                finishRound(roundsById.remove(requestId));
            }
        }
    }

    private void finishRound(Round round) {
        round.queries().forEach((domain, query) -> {
            if (query.reply == null
                    || query.hasOmittedLegs
                    || query.reply.stream().anyMatch(leg -> leg.getBottlenecksCount() > 0)) {
                reportUnsettled(round, domain);
            }
        });
        round.onResult()
                .accept(round.parts().stream()
                        .map(part -> joinLegs(round, part))
                        .toList());
    }

    private void reportUnsettled(Round round, int domain) {
        if (round.reportsUnsettled()) {
            onUnsettled.accept(domain);
        }
    }

    private LegProperties joinLegs(Round round, InspectedPart part) {
        LegProperties.Builder joined = LegProperties.newBuilder().setIsInvalid(part.overlapsPartners(topology));
        PathSrlgs srlgs = new PathSrlgs();
        long latencyUs = 0;
        List<PathPart.Visit> visits = part.listVisits(topology);
        joined.setIsComplete(!visits.isEmpty());
        for (PathPart.Visit visit : visits) {
            LegProperties leg =
                    Objects.requireNonNull(round.queries().get(visit.domain())).getProperties(visit.leg());
            joined.setIsInvalid(joined.getIsInvalid() || leg.getIsInvalid());
            joined.setIsComplete(joined.getIsComplete()
                    && leg.getIsComplete()
                    && leg.getOverbookingsCount() <= MAX_OVERBOOKINGS_PER_LEG);
            latencyUs += Math.max(Integer.toUnsignedLong(leg.getLatencyUs()), findFloorUs(part, visit));
            topology.listDomainIds(visit.domain()).stream()
                    .filter(id -> !topology.isRegion(visit.domain())
                            || leg.getDomainsList().contains(id))
                    .forEach(joined::addDomains);
            if (visit.link() == PathPart.NO_LINK) {
                int firstLegUs = topology.isRegion(visit.domain()) ? leg.getFirstLegLatencyUs() : leg.getLatencyUs();
                joined.setFirstLegLatencyUs(UnsignedInts.min(firstLegUs, leg.getLatencyUs(), Integer.MAX_VALUE));
            }
            srlgs.addLeg(
                    topology,
                    visit.domain(),
                    leg.getSharedSrlgsList().subList(0, Math.min(leg.getSharedSrlgsCount(), MAX_SRLGS_PER_LEG)),
                    leg.getUncontractedSrlgsList()
                            .subList(0, Math.min(leg.getUncontractedSrlgsCount(), MAX_SRLGS_PER_LEG)));
            for (Bottleneck bottleneck : Iterables.limit(leg.getBottlenecksList(), MAX_BOTTLENECKS_PER_LEG)) {
                joined.addBottlenecks(
                        createBottleneck(visit.domain(), bottleneck.getId(), bottleneck.getAvailableKbps()));
            }
            for (Overbooking overbooking : Iterables.limit(leg.getOverbookingsList(), MAX_OVERBOOKINGS_PER_LEG)) {
                addOverbooking(joined, visit.domain(), overbooking.getId(), overbooking.getExcessKbps());
            }
            int link = visit.link();
            if (link != PathPart.NO_LINK && !topology.isOuterLink(link >> 1)) {
                latencyUs += topology.getLatencyUs(link);
                srlgs.addBoundarySrlgs(topology.linkSrlgs[link >> 1]);
                addOverbooking(
                        joined,
                        BoundaryTopology.NO_DOMAIN,
                        link,
                        -parent.ledger().getResidualsKbps()[link]);
                long toleratedKbps = LinkCapacities.getToleratedKbps(topology.getLink(link >> 1));
                if (parent.ledger().getReservedKbps(link) > toleratedKbps) {
                    // Only a pass over one of the link's ends has all its paths.
                    reportUnsettled(round, visit.domain());
                    joined.addBottlenecks(createBottleneck(BoundaryTopology.NO_DOMAIN, link, toleratedKbps));
                }
            }
        }
        return joined.setLatencyUs(Ints.saturatedCast(latencyUs))
                .addAllSharedSrlgs(srlgs.listAll())
                .addAllUncontractedSrlgs(srlgs.listUncontracted())
                .build();
    }

    /** A transit leg counts as no faster than its domain's contract, as in a negotiation. */
    private int findFloorUs(InspectedPart part, PathPart.Visit visit) {
        List<Integer> links = part.part().record().getRoute().getLinksList();
        int nextIndex = links.indexOf(visit.link()) + 1;
        return nextIndex == 0 || nextIndex == links.size()
                ? 0
                : topology.getContract(visit.domain())
                        .getFloorUs(topology.exitIndexes[visit.link() ^ 1], topology.exitIndexes[links.get(nextIndex)]);
    }

    private static void addOverbooking(LegProperties.Builder joined, int domain, long id, long excessKbps) {
        if (excessKbps > 0) {
            joined.addOverbookingsBuilder().setId(scopeId(domain, id)).setExcessKbps(excessKbps);
        }
    }

    /** The result depends on {@code domain}, so that no child can name another's link. */
    private static long scopeId(int domain, long id) {
        return Hashing.sha256().newHasher().putInt(domain).putLong(id).hash().asLong();
    }

    private static Bottleneck createBottleneck(int domain, long id, long availableKbps) {
        return Bottleneck.newBuilder()
                .setId(scopeId(domain, id))
                .setAvailableKbps(Math.max(0, availableKbps))
                .build();
    }
}
