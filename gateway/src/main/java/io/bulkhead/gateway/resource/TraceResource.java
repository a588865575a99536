package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.domain.DomainLinks;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Receivers;
import io.bulkhead.protocol.DomainPath;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.LegDescription;
import io.bulkhead.protocol.LegIds;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.OperationReply;
import io.bulkhead.protocol.PathRecords;
import io.bulkhead.protocol.ProbeResults;
import io.bulkhead.protocol.ProbedPath;
import io.vertx.core.Future;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Has the parent probe a flow's routes, and asks each domain for the switches of its legs. */
public final class TraceResource {
    private record Trace(String id, List<TracedPath> paths, List<String> sharedSrlgs) {}

    private record TracedPath(
            @Nullable String destination,
            String role,
            ProbedPath.Result probe,
            int latencyUs,
            List<String> boundaryLinks,
            List<TracedLeg> legs) {}

    /** {@code problem} says why the lists are empty. */
    private record TracedLeg(
            String domain,
            List<String> switches,
            List<String> links,
            List<String> srlgs,
            @Nullable String problem) {}

    private final ParentLink parent;
    private final ChangeSender sender;
    private final DomainLinks domains;

    public TraceResource(ParentLink parent, ChangeSender sender, DomainLinks domains) {
        this.parent = parent;
        this.sender = sender;
        this.domains = domains;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("traceFlow", this::traceFlow);
    }

    private Future<?> traceFlow(ApiRequest request) {
        String id = request.getPathFlowId("id");
        return parent.awaitCurrentMirror()
                .compose(unused -> Futures.collectResults(listFlows(id), flow -> traceFlow(request, flow)))
                .map(traces -> new Trace(
                        id,
                        traces.stream().flatMap(trace -> trace.paths.stream()).toList(),
                        traces.stream()
                                .flatMap(trace -> trace.sharedSrlgs.stream())
                                .distinct()
                                .toList()))
                .compose(trace -> request.sendJson(200, trace));
    }

    private List<FlowSpec> listFlows(String id) {
        FlowRecord flow = FlowView.findPart(parent.getMirror().findFlow(Receivers.getRequestId(id)), id);
        if (flow == null) {
            throw ProblemException.forField(404, "id", id, "is not a known flow");
        }
        return Receivers.isReceiverId(id) ? List.of(flow.getSpec()) : Receivers.listFlows(flow.getSpec());
    }

    private Future<Trace> traceFlow(ApiRequest request, FlowSpec flow) {
        return sender.queueQuery(request, OperationQuery.newBuilder().setProbeFlow(flow.getId()))
                .map(OperationReply::getProbes)
                .compose(probes -> Futures.collectResults(
                                IntStream.range(0, probes.getPathsCount())
                                        .boxed()
                                        .toList(),
                                index -> tracePath(flow, probes, index))
                        .map(paths -> new Trace(flow.getId(), paths, listSharedSrlgs(probes, paths))));
    }

    /** Includes those inside one domain, which the parent does not know. */
    private List<String> listSharedSrlgs(ProbeResults probes, List<TracedPath> paths) {
        if (paths.size() < 2) {
            return List.of();
        }
        Set<String> shared = collectSrlgs(probes.getPaths(0), paths.get(0));
        shared.retainAll(collectSrlgs(probes.getPaths(1), paths.get(1)));
        return List.copyOf(shared);
    }

    private Set<String> collectSrlgs(ProbedPath probed, TracedPath traced) {
        Set<String> srlgs = new TreeSet<>();
        probed.getPath()
                .getSharedSrlgsList()
                .forEach(srlg -> srlgs.add(parent.getInventory().getSrlgId(srlg)));
        traced.legs().forEach(leg -> srlgs.addAll(leg.srlgs()));
        return srlgs;
    }

    private Future<TracedPath> tracePath(FlowSpec flow, ProbeResults probes, int pathIndex) {
        ProbedPath probed = probes.getPaths(pathIndex);
        DomainPath path = probed.getDomainPath();
        return Futures.collectResults(path.getLegsList(), leg -> traceLeg(leg.getDomain(), leg.getLegId()))
                .map(legs -> new TracedPath(
                        FlowView.findReceiver(flow),
                        FlowView.Path.getRole(
                                pathIndex,
                                PathRecords.getPolicy(List.of(probed.getPath()), flow)
                                        .getIsDuplicated()),
                        probed.getResult(),
                        probed.getPath().getLatencyUs(),
                        path.getLinksList(),
                        legs));
    }

    private Future<TracedLeg> traceLeg(String domain, long legId) {
        if (parent.getInventory().listRegionIds().contains(domain)) {
            return Future.succeededFuture(
                    new TracedLeg(domain, List.of(), List.of(), List.of(), "the region did not describe the leg"));
        }
        return domains.sendRequest(
                        domain,
                        InteriorRequest.newBuilder()
                                .setDescribeLegs(LegIds.newBuilder().addIds(legId)))
                .map(reply -> {
                    LegDescription leg =
                            reply.getLegsCount() == 0 ? LegDescription.getDefaultInstance() : reply.getLegs(0);
                    String problem = leg.getSwitchesCount() == 0 ? "the leg is not installed" : null;
                    return new TracedLeg(
                            domain,
                            leg.getSwitchesList(),
                            leg.getLinksList(),
                            leg.getSrlgsList().stream().distinct().toList(),
                            problem);
                })
                .otherwise(failure -> new TracedLeg(domain, List.of(), List.of(), List.of(), failure.getMessage()));
    }
}
