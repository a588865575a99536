package io.bulkhead.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.allocation.DomainCosts.Uplink;
import io.bulkhead.allocation.LinkSearch.End;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.BoundaryTopology;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What the two paths of one flow must not share, as far as one view shows it: links, domains, SRLGs, port groups and uplinks. */
final class PathRisks {
    private final Demand demand;
    private final BoundaryTopology topology;
    private final TopologyView view;
    private final End source;
    private final End destination;

    PathRisks(Demand demand, TopologyView view, End source, End destination) {
        this.demand = demand;
        this.view = view;
        this.source = source;
        this.destination = destination;
        topology = demand.topology();
    }

    /** Returns {@code constraints} without every risk of {@code path}. */
    PathConstraints avoidPath(PathConstraints constraints, AbstractPath path) {
        PathConstraints result = constraints;
        for (int link : path.links) {
            result = avoidLink(result, link);
            result = demand.rules().srlg() ? result.withoutSrlgs(topology.linkSrlgs[link >> 1]) : result;
        }
        for (Uplink uplink : source.access().uplinks()) {
            result = needsUplink(path, uplink, false) ? avoidUplink(result, uplink, false) : result;
        }
        for (Uplink uplink : destination.access().uplinks()) {
            result = needsUplink(path, uplink, true) ? avoidUplink(result, uplink, true) : result;
        }
        return result;
    }

    /** As for a candidate, but the record also names the uplinks and the shared SRLGs of its legs. */
    PathConstraints avoidPath(PathConstraints constraints, PathRecord path) {
        PathConstraints result = constraints;
        for (int index = 0; index < path.getRoute().getLinksCount(); index++) {
            result = avoidLink(result, path.getRoute().getLinks(index));
        }
        for (int index = 0; demand.rules().srlg() && index < path.getSharedSrlgsCount(); index++) {
            result = result.withoutSrlgs(path.getSharedSrlgs(index));
        }
        for (Uplink uplink : source.access().uplinks()) {
            result = uplink.id() == path.getSourceUplink() ? avoidUplink(result, uplink, false) : result;
        }
        for (Uplink uplink : destination.access().uplinks()) {
            result = uplink.id() == path.getDestinationUplink() ? avoidUplink(result, uplink, true) : result;
        }
        return result;
    }

    private PathConstraints avoidLink(PathConstraints constraints, int link) {
        PathConstraints result = constraints.withoutLink(link >> 1);
        int domain = topology.getToDomain(link);
        result = demand.isExclusive(domain) ? result.withoutDomain(domain) : result;
        result = getExclusiveGroup(link) != 0 ? result.withoutPortGroup(link) : result;
        return getExclusiveGroup(link ^ 1) != 0 ? result.withoutPortGroup(link ^ 1) : result;
    }

    /** Returns the group of the port that {@code link} leaves, or 0 if both paths may use that group. */
    private int getExclusiveGroup(int link) {
        int domain = topology.getFromDomain(link);
        if (!demand.rules().node() || !view.isAvailable(domain)) {
            return 0;
        }
        int group = view.getCosts(domain).portGroups[topology.exitIndexes[link]];
        return mayBeInGroup(source, domain, group) || mayBeInGroup(destination, domain, group) ? 0 : group;
    }

    private static boolean mayBeInGroup(End end, int domain, int group) {
        return end.domain() == domain
                && (end.access().group() == group || end.access().group() == 0);
    }

    private static boolean needsUplink(AbstractPath path, Uplink uplink, boolean isAtDestination) {
        int leg = isAtDestination ? path.links.length : 0;
        int farTerminal = isAtDestination ? path.getEntryIndex(leg) : path.getExitIndex(leg);
        return uplink.latenciesUs()[farTerminal] > path.legLatenciesUs[leg];
    }

    private PathConstraints avoidUplink(PathConstraints constraints, Uplink uplink, boolean isAtDestination) {
        int[] latenciesUs = uplink.latenciesUs();
        return constraints.withLowerBounds(
                (isAtDestination ? destination : source).domain(),
                new LegBounds(new LegBounds.Row(latenciesUs.length - 1, isAtDestination, latenciesUs, false)));
    }

    /** Returns how a path avoids an uplink that both need for their latencies, or null. */
    @Nullable
    UnaryOperator<PathConstraints> findUplinkConflict(AbstractPath first, AbstractPath second) {
        for (Uplink uplink : source.access().uplinks()) {
            if (needsUplink(first, uplink, false) && needsUplink(second, uplink, false)) {
                return limits -> avoidUplink(limits, uplink, false);
            }
        }
        for (Uplink uplink : destination.access().uplinks()) {
            if (needsUplink(first, uplink, true) && needsUplink(second, uplink, true)) {
                return limits -> avoidUplink(limits, uplink, true);
            }
        }
        return null;
    }

    /** Returns how a path avoids a risk that the two share, or null. A branch on a wider risk excludes more. */
    @Nullable
    UnaryOperator<PathConstraints> findConflict(AbstractPath first, AbstractPath second) {
        UnaryOperator<PathConstraints> uplinkConflict = findUplinkConflict(first, second);
        if (uplinkConflict != null) {
            return uplinkConflict;
        }
        for (int index = 0; demand.rules().domain() && index < second.links.length; index++) {
            int domain = topology.getToDomain(second.links[index]);
            if (demand.isExclusive(domain) && first.visitsDomain(domain)) {
                return limits -> limits.withoutDomain(domain);
            }
        }
        if (demand.rules().srlg()) {
            int[] firstSrlgs = first.getBoundarySrlgs();
            for (int srlg : second.getBoundarySrlgs()) {
                if (Ints.contains(firstSrlgs, srlg)) {
                    return limits -> limits.withoutSrlgs(srlg);
                }
            }
        }
        for (int index = 0; demand.rules().node() && index < 2 * second.links.length; index++) {
            int link = second.links[index >> 1] ^ (index & 1);
            if (visitsGroup(first, link)) {
                return limits -> limits.withoutPortGroup(link);
            }
        }
        for (int link : second.links) {
            if (Ints.contains(first.links, link) || Ints.contains(first.links, link ^ 1)) {
                return limits -> limits.withoutLink(link >> 1);
            }
        }
        return null;
    }

    /** Returns whether {@code path} has a port in the exclusive group of the port that {@code link} leaves. */
    private boolean visitsGroup(AbstractPath path, int link) {
        int group = getExclusiveGroup(link);
        for (int index = 0; group != 0 && index < 2 * path.links.length; index++) {
            int other = path.links[index >> 1] ^ (index & 1);
            if (topology.getFromDomain(other) == topology.getFromDomain(link) && getExclusiveGroup(other) == group) {
                return true;
            }
        }
        return false;
    }
}
