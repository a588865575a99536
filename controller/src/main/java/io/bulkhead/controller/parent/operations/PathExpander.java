package io.bulkhead.controller.parent.operations;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.operations.PathPart.Visit;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.protocol.DomainLeg;
import io.bulkhead.protocol.DomainPath;
import io.bulkhead.protocol.LegQuery;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.ProbeResults;
import io.bulkhead.protocol.ProbedPath;
import io.bulkhead.routing.BoundaryTopology;
import java.util.List;
import java.util.function.Consumer;

/** Names the domains of a path and their legs, for a trace. It asks each region on the path for its part. */
public final class PathExpander {
    /** Bounds the requests to domains that a region's false answer can cause. */
    private static final int MAX_LEG_COUNT = 64;

    private final BoundaryTopology topology;
    private final Children children;
    private final RegionQueries queries;

    PathExpander(BoundaryTopology topology, Children children, RegionQueries queries) {
        this.topology = topology;
        this.children = children;
        this.queries = queries;
    }

    public void expandPath(PathPart path, Consumer<DomainPath> onResult) {
        List<Visit> visits = path.listVisits(topology);
        RegionQueries.collectResults(
                visits, this::expandVisit, (List<DomainPath> parts) -> onResult.accept(joinParts(visits, parts)));
    }

    private void expandVisit(Visit visit, Consumer<DomainPath> onResult) {
        LegQuery leg = visit.leg();
        Child child = children.getChild(visit.domain());
        long legId = leg.getFirstLegId() == 0 ? leg.getLegId() : leg.getFirstLegId();
        if (child.isRegion) {
            queries.askRegion(
                    child,
                    OperationQuery.newBuilder().setExpandLeg(leg),
                    reply -> onResult.accept(
                            checkPart(child, legId, reply.getOperationReply().getLeg())));
        } else {
            onResult.accept(createSingleLeg(child, legId));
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
                    new PathPart(path.getPath(), flow.source.getNumber(), false),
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
