package io.bulkhead.controller.parent.operations;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.DomainLeg;
import io.bulkhead.protocol.DomainPath;
import io.bulkhead.protocol.LegQuery;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.ProbeResults;
import io.bulkhead.protocol.ProbedPath;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Names the domains of a path and their legs, for a trace. It asks each region on the path for its part. */
public final class PathExpander {
    /** Bounds the requests to domains that a region's false answer can cause. */
    private static final int MAX_LEG_COUNT = 64;

    /** @param link the directed link before the visit, or -1 */
    private record Visit(int link, Child child, LegQuery leg) {}

    private final BoundaryTopology topology;
    private final Children children;
    private final RegionQueries queries;

    PathExpander(BoundaryTopology topology, Children children, RegionQueries queries) {
        this.topology = topology;
        this.children = children;
        this.queries = queries;
    }

    /** {@code path} may be a part of one. {@code sourceEndpoint} counts only if that part has a first leg. */
    public void expandPath(PathRecord path, int sourceEndpoint, Consumer<DomainPath> onResult) {
        RouteRecord route = path.getRoute();
        List<Visit> visits = new ArrayList<>();
        EndpointEntry source = path.getFirstLegId() == 0 ? null : topology.findEndpoint(sourceEndpoint);
        if (source != null) {
            visits.add(new Visit(
                    -1,
                    children.getChild(source.getDomain()),
                    LegQuery.newBuilder()
                            .setLegId(route.getPrefixId())
                            .setFirstLegId(path.getFirstLegId())
                            .setSourceEndpoint(sourceEndpoint)
                            .build()));
        }
        for (int index = 0; index < route.getLinksCount(); index++) {
            int domain = topology.getToDomain(route.getLinks(index));
            if (domain != topology.getOutsideDomain()) {
                visits.add(new Visit(
                        route.getLinks(index),
                        children.getChild(domain),
                        LegQuery.newBuilder().setLegId(route.getLegIds(index)).build()));
            }
        }
        RegionQueries.collectResults(
                visits, this::expandVisit, (List<DomainPath> parts) -> onResult.accept(joinParts(visits, parts)));
    }

    private void expandVisit(Visit visit, Consumer<DomainPath> onResult) {
        LegQuery leg = visit.leg();
        long legId = leg.getFirstLegId() == 0 ? leg.getLegId() : leg.getFirstLegId();
        if (visit.child().isRegion) {
            queries.askRegion(
                    visit.child(),
                    OperationQuery.newBuilder().setExpandLeg(leg),
                    reply -> onResult.accept(checkPart(
                            visit.child(), legId, reply.getOperationReply().getLeg())));
        } else {
            onResult.accept(createSingleLeg(visit.child(), legId));
        }
    }

    /** Returns {@code part} if it is a path through the region's own domains, and otherwise one leg in the region's name. */
    DomainPath checkPart(Child region, long legId, DomainPath part) {
        boolean isValid = part.getLegsCount() == part.getLinksCount() + 1
                && part.getLegsCount() <= MAX_LEG_COUNT
                && part.getLegsList().stream().allMatch(leg -> topology.findOwner(leg.getDomain()) == region.number);
        return isValid ? part : createSingleLeg(region, legId);
    }

    private static DomainPath createSingleLeg(Child child, long legId) {
        return DomainPath.newBuilder()
                .addLegs(DomainLeg.newBuilder().setDomain(child.id).setLegId(legId))
                .build();
    }

    private DomainPath joinParts(List<Visit> visits, List<DomainPath> parts) {
        DomainPath.Builder path = DomainPath.newBuilder();
        for (int index = 0; index < visits.size(); index++) {
            if (index > 0) {
                path.addLinks(topology.getLink(visits.get(index).link() >> 1).getId());
            }
            path.mergeFrom(parts.get(index));
        }
        return path.build();
    }

    /** Adds the domains to each path of a flow's trace. A region probes and expands the paths that it placed. */
    void completeTrace(Flow flow, ProbeResults probes, Consumer<ProbeResults> onResult) {
        Child source = children.getSource(flow);
        Consumer<ProbeResults> expandPaths = delegated -> RegionQueries.collectResults(
                probes.getPathsList(),
                (ProbedPath path, Consumer<ProbedPath> onPath) -> completePath(flow, path, delegated, onPath),
                paths -> onResult.accept(
                        probes.toBuilder().clearPaths().addAllPaths(paths).build()));
        if (source.isRegion && flow.isLocal()) {
            queries.askRegion(
                    source,
                    OperationQuery.newBuilder().setProbeFlowKey(flow.key),
                    reply -> expandPaths.accept(reply.getOperationReply().getProbes()));
        } else {
            expandPaths.accept(ProbeResults.getDefaultInstance());
        }
    }

    private void completePath(Flow flow, ProbedPath path, ProbeResults delegated, Consumer<ProbedPath> onResult) {
        long version = path.getPath().getVersion();
        Child source = children.getSource(flow);
        if (!source.isRegion || !Path.isChildVersion(flow, version)) {
            expandPath(
                    path.getPath(),
                    flow.source.getNumber(),
                    expanded -> onResult.accept(
                            path.toBuilder().setDomainPath(expanded).build()));
            return;
        }
        ProbedPath traced = delegated.getPathsList().stream()
                .filter(candidate -> candidate.getPath().getVersion() == version
                        && candidate.getResult() != ProbedPath.Result.UNRECOGNIZED)
                .findAny()
                .orElse(path);
        onResult.accept(path.toBuilder()
                .setResult(traced.getResult())
                .setDomainPath(checkPart(source, version, traced.getDomainPath()))
                .build());
    }
}
