package io.bulkhead.simulator;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.Protection;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import io.bulkhead.simulator.check.Violation;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/** An operator who creates, modifies and deletes flows at random. */
final class RandomRequests {
    private static final List<Integer> BANDWIDTHS_KBPS = List.of(1_000, 1_000, 2_000, 4_000);

    /** Each group is named by this many draws, so it never exceeds the parent's limit. */
    private static final int DRAWS_PER_GROUP = 4;

    private final Scheduler scheduler;
    private final Network network;
    private final Operator operator;
    private final List<FlowSpec> flows = new ArrayList<>();
    private final List<FlowSpec> deletedFlows = new ArrayList<>();
    private final boolean hasSubstations;
    private final boolean hasPreemption;
    private final boolean sendsConflicts;
    private int lastPort;
    private int groupDrawCount;

    RandomRequests(Simulation simulation) {
        this(simulation, Profile.BASIC);
    }

    RandomRequests(Simulation simulation, Profile profile) {
        hasSubstations = profile.hasSubstations();
        hasPreemption = profile == Profile.PREEMPTION;
        sendsConflicts = profile == Profile.MAINTENANCE;
        scheduler = simulation.scheduler();
        network = simulation.fabric().getNetwork();
        operator = simulation.getOperator();
    }

    void createFlow() {
        putFlow(drawFlow());
    }

    void createPinnedFlow() {
        putFlow(drawFlow().setPinned(true).clearPreemptible());
    }

    private FlowSpec.Builder drawFlow() {
        return drawRules(drawMatch(FlowSpec.newBuilder().setId("flow-" + (lastPort + 1))));
    }

    void sendRequest() {
        if (sendsConflicts && flows.size() > 1 && !operator.hasUnacknowledgedRequests() && scheduler.drawChance(0.1)) {
            sendConflictingPut();
        }
        int choice = scheduler.getRandom().nextInt(10);
        if (choice < 2 || flows.isEmpty()) {
            createFlow();
        } else if (choice == 2 && !deletedFlows.isEmpty()) {
            putFlow(deletedFlows.remove(deletedFlows.size() - 1).toBuilder());
        } else {
            FlowSpec spec = flows.remove(scheduler.getRandom().nextInt(flows.size()));
            switch (choice) {
                case 3, 4 -> deleteFlow(spec);
                case 5 ->
                    putFlow(
                            PacketMatches.isStream(spec) && scheduler.drawChance(0.7)
                                    ? RandomStations.drawReceivers(scheduler, network, spec.toBuilder())
                                    : drawMatch(spec.toBuilder()));
                case 6 ->
                    putFlow(spec.toBuilder()
                            .setBidirectional((spec.getBidirectional() ^ scheduler.drawChance(0.3))
                                    && !PacketMatches.isStream(spec))
                            .setPriority(scheduler.getRandom().nextInt(8)));
                case 7, 8 -> putFlow(spec.toBuilder().setBandwidthKbps(scheduler.drawElement(BANDWIDTHS_KBPS)));
                default -> putFlow(drawRules(spec.toBuilder()));
            }
        }
    }

    /** Gives the first flow the match of the last. The checker does not hear of that, so it finds any effect. */
    private void sendConflictingPut() {
        FlowSpec.Builder spec =
                flows.get(flows.size() - 1).toBuilder().setId(flows.get(0).getId());
        operator.sendRequest(
                GatewayMessage.newBuilder()
                        .setSubmit(Submit.newBuilder()
                                .addChanges(FlowChange.newBuilder().setPut(spec))),
                reply -> {
                    if (reply.hasSubmitReply()
                            && reply.getSubmitReply().getOutcomes(0).getCode() == Outcome.Code.ACCEPTED) {
                        throw new Violation(
                                Violation.Invariant.DURABILITY,
                                "a put with another flow's match was accepted for " + spec.getId());
                    }
                });
    }

    List<FlowSpec> getFlows() {
        return flows.stream()
                .flatMap(flow -> Receivers.listFlows(flow).stream())
                .toList();
    }

    void deleteAllFlows() {
        flows.forEach(this::deleteFlow);
        flows.clear();
    }

    private void putFlow(FlowSpec.Builder spec) {
        if (spec.getDestinationsCount() > 0) {
            spec.clearDiversityGroup();
        }
        flows.add(spec.build());
        operator.putFlow(spec.build());
    }

    private void deleteFlow(FlowSpec spec) {
        deletedFlows.add(spec);
        operator.deleteFlow(spec.getId());
    }

    private FlowSpec.Builder drawMatch(FlowSpec.Builder spec) {
        List<Endpoint> endpoints = network.endpoints();
        int sourceIndex = scheduler.getRandom().nextInt(endpoints.size());
        // Endpoints are in order of their domains, so the next one is often in the same domain.
        int offset = scheduler.drawChance(0.3) ? 1 : scheduler.getRandom().nextInt(1, endpoints.size());
        spec.setSource(endpoints.get(sourceIndex).id())
                .clearDestinations()
                .setDestination(
                        endpoints.get((sourceIndex + offset) % endpoints.size()).id())
                .setProtocol(scheduler.drawChance(0.5) ? IpProtocol.UDP : IpProtocol.TCP)
                .setBidirectional(scheduler.drawChance(0.25))
                .setPort(++lastPort);
        if (hasSubstations) {
            RandomStations.drawMatch(scheduler, network, spec);
            if (PacketMatches.isStream(spec.build())) {
                RandomStations.drawReceivers(scheduler, network, spec);
            }
        }
        return spec;
    }

    private FlowSpec.Builder drawRules(FlowSpec.Builder spec) {
        spec.setBandwidthKbps(scheduler.drawElement(BANDWIDTHS_KBPS))
                .setMaxLatencyUs(scheduler.getRandom().nextInt(1, 9) * RandomNetwork.MAX_LINK_LATENCY_US)
                .setPriority(scheduler.getRandom().nextInt(8))
                .clearDiversity()
                .setDiversityGroup(scheduler.drawChance(0.25) ? "group-" + groupDrawCount++ / DRAWS_PER_GROUP : "")
                .clearExcludeDomains();
        for (Diversity diversity : List.of(Diversity.LINK, Diversity.NODE, Diversity.SRLG, Diversity.DOMAIN)) {
            if (scheduler.drawChance(0.2)) {
                spec.addDiversity(diversity);
            }
        }
        if (hasSubstations) {
            boolean isDuplicated = spec.getDiversityCount() > 0 && scheduler.drawChance(0.7);
            spec.setProtection(isDuplicated ? Protection.ONE_PLUS_ONE : Protection.RESTORATION);
        }
        if (hasPreemption) {
            spec.setPreemptible(!spec.getPinned() && scheduler.drawChance(0.5));
        }
        if (scheduler.drawChance(0.15)) {
            spec.addExcludeDomains(scheduler.drawElement(network.domains()).id());
        }
        return spec;
    }
}
