package io.bulkhead.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.bulkhead.allocation.RelatedPaths.GroupPath;
import io.bulkhead.allocation.SimulatedNetwork.Outcome;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares the search for bidirectional and grouped flows with exhaustive search on seeded random networks. */
class FlowRulesTest {
    private static final int SEED_COUNT = Integer.getInteger("bulkhead.routing.seeds", 1000);
    private static final int FLOW_COUNT = 16;
    private static final int GROUP_COUNT = 4;

    /** {@code reversePaths} is parallel to {@code paths} for a bidirectional flow, and empty otherwise. */
    private static final class PlacedFlow {
        final FlowSpec spec;
        List<FlatPath> paths = List.of();
        List<FlatPath> reversePaths = List.of();

        PlacedFlow(FlowSpec spec) {
            this.spec = spec;
        }
    }

    @Test
    void placesExactlyTheFeasibleFlowsBeforeAndAfterAFailure() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            SimulatedNetwork simulation = new SimulatedNetwork(RandomNetworks.createNetwork(random));
            List<PlacedFlow> flows = new ArrayList<>();
            for (int index = 0; index < FLOW_COUNT; index++) {
                PlacedFlow flow = new PlacedFlow(RandomNetworks.createFlow(random, simulation.network).toBuilder()
                        .setId("seed-" + seed + "-flow-" + index)
                        .setBidirectional(random.nextBoolean())
                        .setDiversityGroup(random.nextBoolean() ? "group-" + random.nextInt(GROUP_COUNT) : "")
                        .build());
                flows.add(flow);
                placeAndCheck(simulation, flows, flow, null);
            }
            for (int link = 0; link < simulation.network.links().size(); link++) {
                if (random.nextInt(10) == 0) {
                    simulation.failLink(link);
                }
            }
            flows.forEach(flow -> rerouteIfAffected(simulation, flows, flow));
        }
    }

    private static void rerouteIfAffected(SimulatedNetwork simulation, List<PlacedFlow> flows, PlacedFlow flow) {
        List<FlatPath> survivors = flow.paths.stream()
                .filter(path -> path.links().stream().noneMatch(link -> simulation.failedLinks.get(link >> 1)))
                .toList();
        if (survivors.size() < flow.paths.size()) {
            placeAndCheck(simulation, flows, flow, survivors.isEmpty() ? null : survivors.get(0));
        }
    }

    private static void placeAndCheck(
            SimulatedNetwork simulation, List<PlacedFlow> flows, PlacedFlow flow, @Nullable FlatPath survivor) {
        FlowSpec spec = flow.spec;
        List<PlacedFlow> members = flows.stream()
                .filter(other -> other != flow
                        && !spec.getDiversityGroup().isEmpty()
                        && other.spec.getDiversityGroup().equals(spec.getDiversityGroup()))
                .toList();
        ExhaustiveSearch reference = createReference(simulation, flow, members);
        // A survivor stays, even if it crosses the end switch of a member that came later.
        if (survivor != null && !reference.paths.contains(survivor.links())) {
            reference.paths.add(survivor.links());
        }
        simulation.relatedPaths = createRelatedPaths(simulation, flow, members);

        Outcome outcome = simulation.negotiateFlow(spec, flow.paths, survivor, false);

        assertThat(outcome.refusal() == null).as(() -> spec + ": " + outcome).isEqualTo(reference.hasSolution());
        // The parent gives a diverse flow between two endpoints of one switch the empty path twice.
        boolean isOnOneSwitch = reference.paths.contains(List.<Integer>of());
        if (outcome.refusal() == null) {
            CompletenessTest.checkPaths(
                    spec, reference, isOnOneSwitch ? outcome.paths().subList(0, 1) : outcome.paths());
        } else if (outcome.refusal().getReason() != RefusalReason.SEARCH_LIMIT
                && createReference(simulation, flow, List.of()).hasSolution()) {
            assertThat(outcome.refusal().getDetail())
                    .as(spec.getId())
                    .contains("diversity_group " + spec.getDiversityGroup());
        }
        List<FlatPath> reversePaths = new ArrayList<>(outcome.reversePaths());
        if (spec.getBidirectional()) {
            if (survivor != null && reversePaths.size() < outcome.paths().size()) {
                reversePaths.add(0, flow.reversePaths.get(flow.paths.indexOf(survivor)));
            }
            assertThat(Lists.transform(reversePaths, FlatPath::links))
                    .as(spec.getId())
                    .isEqualTo(Lists.transform(outcome.paths(), path -> reverseLinks(path.links())));
        }
        applyReservations(simulation, flow, -1);
        flow.paths = outcome.paths();
        flow.reversePaths = reversePaths;
        applyReservations(simulation, flow, 1);
    }

    private static RelatedPaths createRelatedPaths(
            SimulatedNetwork simulation, PlacedFlow flow, List<PlacedFlow> members) {
        List<GroupPath> groupPaths = new ArrayList<>();
        for (PlacedFlow member : members) {
            int domain =
                    simulation.topology.getEndpoint(member.spec.getSource()).getDomain();
            member.paths.forEach(path -> groupPaths.add(new GroupPath(domain, 0, path.record())));
        }
        return new RelatedPaths(Lists.transform(flow.reversePaths, FlatPath::record), groupPaths);
    }

    /** Returns the compliant paths that have capacity in the opposite direction, if needed, and avoid the members. */
    private static ExhaustiveSearch createReference(
            SimulatedNetwork simulation, PlacedFlow flow, List<PlacedFlow> members) {
        FlowSpec spec = flow.spec;
        Network network = simulation.network;
        ExhaustiveSearch reference = new ExhaustiveSearch(simulation, spec, flow.paths, new BitSet());
        if (spec.getBidirectional()) {
            Set<List<Integer>> reversePaths = new HashSet<>(new ExhaustiveSearch(
                            simulation, SimulatedNetwork.swapEndpoints(spec), flow.reversePaths, new BitSet())
                    .paths);
            reference.paths.removeIf(path -> !reversePaths.contains(reverseLinks(path)));
        }
        Set<String> risks = new HashSet<>();
        for (PlacedFlow member : members) {
            for (FlatPath path : member.paths) {
                risks.add(getSwitchRisk(network, member.spec.getSource()));
                risks.addAll(collectRisks(network, path.links()));
            }
        }
        risks.remove(getSwitchRisk(network, spec.getSource()));
        risks.remove(getSwitchRisk(network, spec.getDestination()));
        reference.paths.removeIf(path -> !Collections.disjoint(risks, collectRisks(network, path)));
        return reference;
    }

    private static Set<String> collectRisks(Network network, List<Integer> path) {
        Set<String> risks = new HashSet<>();
        for (int directedLink : path) {
            Link link = network.links().get(directedLink >> 1);
            risks.addAll(List.of("link " + link.id(), "switch " + link.a(), "switch " + link.b()));
            link.srlgs().forEach(srlg -> risks.add("srlg " + srlg));
        }
        return risks;
    }

    private static String getSwitchRisk(Network network, String endpointId) {
        return "switch " + network.getEndpoint(endpointId).switchId();
    }

    private static List<Integer> reverseLinks(List<Integer> links) {
        return Lists.reverse(Lists.transform(links, link -> link ^ 1));
    }

    private static void applyReservations(SimulatedNetwork simulation, PlacedFlow flow, int sign) {
        flow.paths.forEach(path -> simulation.applyReservation(flow.spec, path, sign));
        flow.reversePaths.forEach(
                path -> simulation.applyReservation(SimulatedNetwork.swapEndpoints(flow.spec), path, sign));
    }
}
