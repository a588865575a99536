package io.bulkhead.controller.region;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.bulkhead.allocation.DomainCosts;
import io.bulkhead.allocation.RegionAdvertisement;
import io.bulkhead.allocation.TopologyView;
import io.bulkhead.controller.parent.api.OverviewBuilder;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.MemberLimits;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.ChildAlarm;
import io.bulkhead.protocol.ChildAlarms;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.DomainList;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.MemberStatus;
import io.bulkhead.protocol.MemberStatuses;
import io.bulkhead.protocol.Overview;
import io.bulkhead.replication.TokenBucket;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tells a region's parent of changes in its costs, its alarms and the states and flow limits of its domains. */
final class RegionAdvertiser {
    /** Far below the rate at which the parent sees churn, whatever the region's children send. */
    private static final long COST_INTERVAL_NS = 100 * Timing.MS;

    /** Each domain and link of one cut may change the costs in a step of its own. The parent applies 32 changes at once. */
    private static final int COST_BURST_COUNT = 24;

    private static final long ALARM_INTERVAL_NS = 500 * Timing.MS;

    /** All that the costs and the answers to Reserves depend on, but capacity. Views are compared by identity. */
    private record Basis(
            TopologyView view,
            BitSet excludedDomains,
            BitSet lastResorts,
            Map<Integer, DomainCosts> retainedCosts,
            boolean awaitsDomain) {}

    private final RegionContext context;

    private final OverviewBuilder overviews;
    private final UpwardReport report;
    private final TokenBucket costLimit;
    private final @Nullable DomainCosts[] lastCosts;
    private final ListMultimap<Integer, EndpointEntry> endpointsByDomain;
    private @Nullable Basis basis;

    private @Nullable ChildAlarms reportedAlarms;
    private @Nullable MemberStatuses reportedMembers;

    private List<Integer> advertisedFlowLimits = List.of();
    private long alarmsCheckedNs;

    RegionAdvertiser(RegionContext context, OverviewBuilder overviews, UpwardReport report) {
        this.context = context;

        this.overviews = overviews;
        this.report = report;
        costLimit = new TokenBucket(COST_BURST_COUNT, COST_INTERVAL_NS);
        lastCosts = new DomainCosts[context.topology().getDomainCount()];
        endpointsByDomain =
                Multimaps.index(context.topology().getInventory().getEndpointsList(), EndpointEntry::getDomain);
    }

    /** Adds the costs and the alarms, for a Hello. */
    void addAll(long nowNs) {

        reportedAlarms = null;
        reportedMembers = null;
        addCosts(getBasis(nowNs));
        addAlarms(nowNs);
    }

    void addChanges(long nowNs) {
        Basis present = getBasis(nowNs);
        if (!present.equals(basis) && costLimit.tryAcquire(nowNs)) {
            addCosts(present);
            // A new child's flow limit must not arrive after the costs that make the parent install its flows.
            List<Integer> limits = context.children().getAll().stream()
                    .flatMap(child -> listLimits(child).stream())
                    .map(MemberLimits.Limit::maxFlowCount)
                    .toList();
            if (!limits.equals(advertisedFlowLimits)) {
                advertisedFlowLimits = limits;
                addMembers(overviews.buildOverview());
            }
        }
        if (nowNs - alarmsCheckedNs >= ALARM_INTERVAL_NS) {
            addAlarms(nowNs);
        }
    }

    /** A child keeps its costs for the time of an election, so that the parent waits for it instead of refusing flows. */
    private Basis getBasis(long nowNs) {
        Map<Integer, DomainCosts> retainedCosts = new TreeMap<>();
        for (Child child : context.children().getAll()) {
            DomainCosts costs = context.network().findCosts(child.number);
            DomainCosts previous = lastCosts[child.number];
            if (costs != null) {
                lastCosts[child.number] = costs;
            } else if (previous != null && child.isFailingOver(nowNs)) {
                retainedCosts.put(child.number, previous);
            }
        }
        return new Basis(
                context.network().getView(),
                context.network().addDrainedDomains(context.trust().getExcludedDomains()),
                context.trust().getLastResortLeaves(),
                retainedCosts,
                context.children().getAll().stream()
                        .anyMatch(child -> context.network().isJoining(child, nowNs)));
    }

    private void addCosts(Basis present) {
        basis = present;
        TopologyView view = present.retainedCosts().isEmpty()
                ? present.view()
                : context.network().createView(new BitSet(), present.retainedCosts());
        // Equal costs are sent too: they make the parent retry its refused flows.
        CostAdvertisement costs = RegionAdvertisement.compute(view, present.excludedDomains());
        report.editAwaited()
                .setCosts(costs.toBuilder()
                        .setOmitsDomains(costs.getOmitsDomains()
                                || !present.lastResorts().isEmpty()
                                || present.awaitsDomain())
                        .setAwaitsDomain(present.awaitsDomain()))
                .setLastResorts(DomainList.newBuilder()
                        .addAllDomains(present.lastResorts().stream()
                                .boxed()
                                .flatMap(leaf -> context.topology().listDomainIds(leaf).stream())
                                .toList()));
    }

    private void addAlarms(long nowNs) {
        alarmsCheckedNs = nowNs;
        Overview.Builder overview = overviews.buildOverview();
        addMembers(overview);
        ChildAlarms.Builder builder = ChildAlarms.newBuilder();
        for (Alarm alarm : overview.getAlarmsList()) {
            builder.addAlarms(ChildAlarm.newBuilder()
                    .setKind(alarm.getKind())
                    .setSubject(alarm.getSubject())
                    .setElementCount(alarm.getElementCount())
                    .addAllElementKeys(alarm.getElementKeysList())
                    .setDrained(alarm.getDrained())
                    .addAllUnreportedLinks(alarm.getUnreportedLinksList())
                    .setDetail(alarm.getDetail()));
        }
        ChildAlarms alarms = builder.build();
        if (!Objects.equals(alarms, reportedAlarms)) {
            reportedAlarms = alarms;
            report.editBackground().setAlarms(alarms);
        }
    }

    /** Returns the limits of {@code child} if it is a domain, and otherwise those of its domains. */
    private Collection<MemberLimits.Limit> listLimits(Child child) {
        return child.isRegion
                ? child.memberLimits.getLimits()
                : List.of(
                        new MemberLimits.Limit(child.id, child.getMaxFlowCount(), endpointsByDomain.get(child.number)));
    }

    private void addMembers(Overview.Builder overview) {
        MemberStatuses.Builder builder = MemberStatuses.newBuilder().addAllMembers(overview.getMembersList());
        for (DomainStatus status : overview.getDomainsList()) {
            builder.addMembersBuilder()
                    .setId(context.children().getChild(status.getNumber()).id)
                    .setStatus(status);
        }
        Map<String, MemberLimits.Limit> limitsById = new HashMap<>();
        context.children()
                .getAll()
                .forEach(child -> listLimits(child).forEach(limit -> limitsById.put(limit.id(), limit)));
        for (MemberStatus.Builder member : builder.getMembersBuilderList()) {
            MemberLimits.Limit limit = limitsById.get(member.getId());
            if (limit != null) {
                member.setMaxFlowCount(limit.maxFlowCount())
                        .addAllEndpoints(Lists.transform(limit.endpoints(), EndpointEntry::getNumber));
            }
        }
        MemberStatuses members = builder.build();
        if (!Objects.equals(members, reportedMembers)) {
            reportedMembers = members;
            report.editBackground().setMembers(members);
        }
    }
}
