package io.bulkhead.simulator.check;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.network.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The definition of a compliant flow, and an exhaustive search by it. It shares no code with the controllers. */
final class PathRules {
    private final Fabric fabric;
    private final FlowSpec spec;
    private final SwitchNode source;
    private final SwitchNode destination;

    PathRules(Fabric fabric, FlowSpec spec) {
        this.fabric = fabric;
        this.spec = spec;
        source = fabric.getEndpointSwitch(spec.getSource());
        destination = fabric.getEndpointSwitch(spec.getDestination());
    }

    boolean needsStandby() {
        return spec.getDiversityCount() > 0 && !source.equals(destination);
    }

    /** Checks everything but capacity. */
    boolean isCompliant(List<Wire> path) {
        return isAllowed(source)
                && path.stream().allMatch(wire -> fabric.isUp(wire) && isAllowed(wire.to()))
                && path.stream().mapToLong(wire -> wire.link().latencyUs()).sum() <= spec.getMaxLatencyUs();
    }

    private boolean isAllowed(SwitchNode node) {
        return !node.isDown() && !spec.getExcludeDomainsList().contains(node.getDomain());
    }

    boolean areDiverse(List<Wire> first, List<Wire> second) {
        return Collections.disjoint(collectRisks(first), collectRisks(second));
    }

    /** Returns what the flow's two paths must not share. */
    private Set<String> collectRisks(List<Wire> path) {
        List<Diversity> diversity = spec.getDiversityList();
        Set<String> risks = new HashSet<>();
        for (Wire wire : path) {
            risks.add("link " + wire.link().id());
            if (diversity.contains(Diversity.SRLG)) {
                wire.link().srlgs().forEach(srlg -> risks.add("srlg " + srlg));
            }
            if (diversity.contains(Diversity.NODE)
                    && !wire.to().equals(source)
                    && !wire.to().equals(destination)) {
                risks.add("switch " + wire.to());
            }
            String domain = wire.to().getDomain();
            boolean isTransit = !domain.equals(source.getDomain()) && !domain.equals(destination.getDomain());
            if (diversity.contains(Diversity.DOMAIN) && isTransit) {
                risks.add("domain " + domain);
            }
        }
        return risks;
    }

    /** Returns compliant paths that fit in {@code residualsKbps}, which is indexed by wire, or null. */
    @Nullable
    List<List<Wire>> findCounterexample(long[] residualsKbps) {
        List<List<Wire>> paths = new ArrayList<>();
        if (isAllowed(source)) {
            extendPath(new ArrayList<>(), source, spec.getMaxLatencyUs(), residualsKbps, paths);
        }
        if (!needsStandby()) {
            return paths.isEmpty() ? null : paths.subList(0, 1);
        }
        List<Set<String>> risks = paths.stream().map(this::collectRisks).toList();
        for (int first = 0; first < paths.size(); first++) {
            for (int second = 0; second < first; second++) {
                if (Collections.disjoint(risks.get(first), risks.get(second))) {
                    return List.of(paths.get(first), paths.get(second));
                }
            }
        }
        return null;
    }

    private void extendPath(
            List<Wire> prefix, SwitchNode node, long remainingUs, long[] residualsKbps, List<List<Wire>> paths) {
        if (node.equals(destination)) {
            paths.add(List.copyOf(prefix));
            return;
        }
        for (Wire wire : node.getOutgoingWires()) {
            if (wire.link().latencyUs() <= remainingUs
                    && residualsKbps[wire.index()] >= spec.getBandwidthKbps()
                    && fabric.isUp(wire)
                    && isAllowed(wire.to())
                    && prefix.stream().noneMatch(earlier -> earlier.from().equals(wire.to()))) {
                prefix.add(wire);
                extendPath(prefix, wire.to(), remainingUs - wire.link().latencyUs(), residualsKbps, paths);
                prefix.remove(prefix.size() - 1);
            }
        }
    }
}
