package io.bulkhead.simulator.check;

import static io.bulkhead.simulator.check.Violation.Invariant.CO_ROUTING;
import static io.bulkhead.simulator.check.Violation.Invariant.GROUP_DIVERSITY;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.network.Wire;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/** The invariants of {@code bidirectional} and {@code diversity_group}, on the paths that the switches' tables give. */
final class FlowRuleChecks {
    private static final String SRLG_PREFIX = "srlg ";

    private record MemberPath(String flowId, String group, Walk walk, boolean wasShownAsRegular, PathVersion version) {
        MemberPath(FlowMonitor monitor, String group, Walk walk) {
            this(
                    monitor.history.flowId,
                    group,
                    walk,
                    monitor.history.wasShownAsRegular(walk.version()),
                    monitor.getVersion(walk));
        }

        boolean isRegular(LongPredicate isOfferedAsRegular) {
            return wasShownAsRegular || isOfferedAsRegular.test(walk.version());
        }
    }

    private FlowRuleChecks() {}

    /**
     * At every instant, healthy paths of two members share no link, and no switch but an end switch. They share an SRLG only
     * if one is provisional, and anything else only if that one was placed while the other was an orphan. For a version that
     * the operator has not seen, {@code isOfferedAsRegular} tells whether it is provisional.
     */
    static void checkGroups(Collection<FlowMonitor> monitors, LongPredicate isOfferedAsRegular) {
        List<MemberPath> paths = new ArrayList<>();
        for (FlowMonitor monitor : monitors) {
            for (Walk walk : monitor.getWalks()) {
                String group = monitor.getGroup(walk);
                if (!group.isEmpty()) {
                    paths.add(new MemberPath(monitor, group, walk));
                }
            }
        }
        checkPairs(paths, isOfferedAsRegular);
    }

    /** At quiescence, no earlier failure exempts the paths of {@code installedMonitors}. */
    static void checkInstalledGroups(List<FlowMonitor> installedMonitors) {
        List<MemberPath> paths = new ArrayList<>();
        for (FlowMonitor monitor : installedMonitors) {
            String group = getLatestGroup(monitor);
            for (Walk walk : monitor.getWalks()) {
                if (!group.isEmpty() && !walk.crossesCompromisedDomain()) {
                    paths.add(new MemberPath(monitor, group, walk));
                }
            }
        }
        checkPairs(paths, version -> true);
    }

    private static void checkPairs(List<MemberPath> paths, LongPredicate isOfferedAsRegular) {
        for (int index = 0; index < paths.size(); index++) {
            MemberPath first = paths.get(index);
            for (MemberPath second : paths.subList(0, index)) {
                if (first.group.equals(second.group)
                        && !first.flowId.equals(second.flowId)
                        && shareRisk(first, second, isOfferedAsRegular)) {
                    throw new Violation(GROUP_DIVERSITY, first + " shares a risk with " + second);
                }
            }
        }
    }

    private static boolean shareRisk(MemberPath first, MemberPath second, LongPredicate isOfferedAsRegular) {
        if ((first.version.mayBeUnknownTo(second.version) && !second.isRegular(isOfferedAsRegular))
                || (second.version.mayBeUnknownTo(first.version) && !first.isRegular(isOfferedAsRegular))) {
            return false;
        }
        return Sets.intersection(collectTransitRisks(first.walk), collectTransitRisks(second.walk)).stream()
                .anyMatch(risk -> !risk.startsWith(SRLG_PREFIX)
                        || (first.isRegular(isOfferedAsRegular) && second.isRegular(isOfferedAsRegular)));
    }

    /**
     * At quiescence, the directions of an installed flow have the same links in the same roles. Those of a refused flow
     * have selected the same path if they have one in common.
     */
    static void checkCoRouting(FlowMonitor forward, FlowMonitor reverse, boolean isInstalled) {
        List<Long> forwardVersions = Lists.transform(forward.getWalks(), Walk::version);
        List<Long> reverseVersions = Lists.transform(reverse.getWalks(), Walk::version);
        if (!isInstalled && Collections.disjoint(forwardVersions, reverseVersions)) {
            return;
        }
        List<List<Integer>> expected = Lists.transform(
                forward.getWalks(), walk -> Lists.reverse(Lists.transform(walk.wires(), wire -> wire.index() ^ 1)));
        List<List<Integer>> actual =
                Lists.transform(reverse.getWalks(), walk -> Lists.transform(walk.wires(), Wire::index));
        if (!actual.equals(expected)) {
            throw new Violation(
                    CO_ROUTING,
                    "flow %s has %s forward and %s in reverse"
                            .formatted(forward.history.flowId, forward.getWalks(), reverse.getWalks()));
        }
    }

    /** Takes all capacity from the wires that would make a path of {@code spec} share a risk with its group. */
    static void excludeGroupWires(
            long[] residualsKbps, FlowSpec spec, Fabric fabric, Collection<FlowMonitor> monitors) {
        Set<String> risks = new HashSet<>();
        for (FlowMonitor monitor : monitors) {
            if (!spec.getDiversityGroup().isEmpty()
                    && getLatestGroup(monitor).equals(spec.getDiversityGroup())
                    && !monitor.history.flowId.equals(spec.getId())) {
                for (Walk walk : monitor.getWalks()) {
                    risks.add(getSwitchRisk(walk.ingress()));
                    walk.wires().forEach(wire -> risks.addAll(collectRisks(wire)));
                }
            }
        }
        risks.remove(getSwitchRisk(fabric.getEndpointSwitch(spec.getSource())));
        risks.remove(getSwitchRisk(fabric.getEndpointSwitch(spec.getDestination())));
        for (Wire wire : fabric.getWires()) {
            if (!Collections.disjoint(risks, collectRisks(wire))) {
                residualsKbps[wire.index()] = 0;
            }
        }
    }

    private static String getLatestGroup(FlowMonitor monitor) {
        FlowSpec spec = monitor.history.getLatestSpec();
        return spec == null ? "" : spec.getDiversityGroup();
    }

    private static Set<String> collectTransitRisks(Walk walk) {
        Set<String> risks = new HashSet<>();
        walk.wires().forEach(wire -> risks.addAll(collectRisks(wire)));
        if (!walk.wires().isEmpty()) {
            risks.remove(getSwitchRisk(walk.wires().get(walk.wires().size() - 1).to()));
        }
        return risks;
    }

    private static Set<String> collectRisks(Wire wire) {
        Set<String> risks = Sets.newHashSet("link " + wire.link().id(), getSwitchRisk(wire.to()));
        wire.link().srlgs().forEach(srlg -> risks.add(SRLG_PREFIX + srlg));
        return risks;
    }

    private static String getSwitchRisk(SwitchNode node) {
        return "switch " + node;
    }
}
