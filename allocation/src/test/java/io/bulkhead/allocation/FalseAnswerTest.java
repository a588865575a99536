package io.bulkhead.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.bulkhead.allocation.SimulatedNetwork.InvalidAnswerException;
import io.bulkhead.allocation.SimulatedNetwork.Outcome;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.AccessCosts;
import io.bulkhead.protocol.CapacityCut;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.UplinkCosts;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.ReportedCuts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever one domain answers, a negotiation ends, penalizes no other domain, and finds the paths that avoid it. */
class FalseAnswerTest {
    private static final int SEED_COUNT = Integer.getInteger("bulkhead.routing.seeds", 1000);
    private static final int FLOW_COUNT = 10;

    @Test
    void falseAnswersNeverHidePathsThatAvoidTheirDomain() {
        int invalidCount = 0;

        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            SimulatedNetwork simulation = new SimulatedNetwork(RandomNetworks.createNetwork(random));
            int faultyDomain = random.nextInt(simulation.domains.size());
            BitSet blockedDomains = new BitSet();
            blockedDomains.set(faultyDomain);
            boolean alwaysRejects = random.nextBoolean();
            simulation.answerFilter =
                    (domain, answer) -> domain == faultyDomain ? falsifyAnswer(random, answer, alwaysRejects) : answer;
            for (int index = 0; index < FLOW_COUNT; index++) {
                FlowSpec spec = RandomNetworks.createFlow(random, simulation.network);
                ExhaustiveSearch reference = new ExhaustiveSearch(simulation, spec, List.of(), blockedDomains);
                try {
                    Outcome outcome = simulation.negotiateFlow(spec, List.of(), null, !reference.needsPair());
                    assertThat(outcome.roundCount()).isLessThanOrEqualTo(Planner.MAX_ROUND_COUNT);
                    if (reference.hasSolution()) {
                        assertThat(outcome.refusal())
                                .as("seed %d, flow %d", seed, index)
                                .isNull();
                    }
                } catch (InvalidAnswerException exception) {
                    assertThat(exception.domain)
                            .as("seed %d, flow %d", seed, index)
                            .isEqualTo(faultyDomain);
                    invalidCount++;
                }
            }
        }
        assertThat(invalidCount).isPositive();
    }

    @Test
    void falseCutsAndPortGroupsNeverHidePathsThatAvoidTheirDomain() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            SimulatedNetwork simulation = new SimulatedNetwork(RandomNetworks.createNetwork(random));
            int faultyDomain = random.nextInt(simulation.domains.size());
            BitSet blockedDomains = new BitSet();
            blockedDomains.set(faultyDomain);
            boolean hasFalseCosts = random.nextBoolean();
            simulation.cutFilter = (domain, cuts) -> domain == faultyDomain ? createFalseCuts(random) : cuts;
            simulation.advertisementFilter =
                    (domain, costs) -> domain == faultyDomain && hasFalseCosts ? falsifyCosts(random, costs) : costs;
            simulation.reportCuts();
            for (int index = 0; index < FLOW_COUNT; index++) {
                FlowSpec spec = RandomNetworks.createFlow(random, simulation.network);
                // Cuts alone hide no path at all.
                ExhaustiveSearch reference = new ExhaustiveSearch(
                        simulation, spec, List.of(), hasFalseCosts ? blockedDomains : new BitSet());

                Outcome outcome = simulation.negotiateFlow(spec, List.of(), null, !reference.needsPair());

                if (reference.hasSolution()) {
                    assertThat(outcome.refusal())
                            .as("seed %d, flow %d", seed, index)
                            .isNull();
                }
            }
        }
    }

    private static List<CapacityCut> createFalseCuts(Random random) {
        return IntStream.range(0, random.nextInt(ReportedCuts.MAX_CUT_COUNT + 1))
                .mapToObj(index -> CapacityCut.newBuilder()
                        .setIndex(index)
                        .setGroups(ByteString.copyFrom(Ints.toByteArray(random.nextInt())))
                        .setFreeKbps(random.nextLong(-1, 2_000))
                        .setWidestKbps(random.nextLong(-1, 2_000))
                        .build())
                .toList();
    }

    private static CostAdvertisement falsifyCosts(Random random, CostAdvertisement costs) {
        CostAdvertisement.Builder falsified = costs.toBuilder();
        for (int index = 0; index < costs.getPortsCount(); index++) {
            falsified.setPortGroups(index, random.nextInt(-1, 3));
        }
        for (AccessCosts.Builder access : falsified.getAccessCostsBuilderList()) {
            access.setGroup(random.nextInt(-1, 3));
            for (UplinkCosts.Builder uplink : access.getUplinksBuilderList()) {
                uplink.clearLatenciesUs()
                        .addAllLatenciesUs(random.ints(costs.getPortsCount(), -1, 40)
                                .boxed()
                                .toList());
            }
        }
        return falsified.build();
    }

    @Test
    void dropsADomainThatKeepsRejecting() {
        NetworkBuilder builder = new NetworkBuilder().addLink("a0", "c0", 100).addLink("c0", "d0", 100);
        for (int index = 1; index <= 2 * Planner.MAX_ROUND_COUNT; index++) {
            builder.addLink("a0", "b" + index, 1).addLink("b" + index, "d0", 1);
        }
        SimulatedNetwork simulation = builder.build();
        simulation.answerFilter = (domain, answer) -> domain == 1 ? createEmptyRejection() : answer;

        Outcome outcome = simulation.routeFlow(NetworkBuilder.createFlow("a0", "d0", 200), List.of(), null);

        assertThat(outcome.paths())
                .extracting(path -> path.record().getLatencyUs())
                .containsExactly(200);
        assertThat(outcome.roundCount()).isEqualTo(Findings.MAX_FAILURE_COUNT + 1);
    }

    @Test
    void inventedSrlgsDoNotExcludeTheHonestDomainOfTheOtherPath() {
        // Domain b claims every SRLG. Domain c has one on each of its many legs, and shares them all with e.
        NetworkBuilder builder = new NetworkBuilder()
                .addLink("a0", "b0", 10)
                .addLink("b0", "d0", 1)
                .addLink("a0", "c0", 1)
                .addLink("c1", "d0", 1)
                .addLink("a0", "f0", 100)
                .addLink("f0", "d0", 100);
        int srlgCount = 2 * Planner.MAX_ROUND_COUNT;
        for (int index = 0; index < srlgCount; index++) {
            builder.addLink("c0", "cx" + index, 1, "g" + index)
                    .addLink("cx" + index, "c1", 1)
                    .addLink("e" + index, "e" + (index + 1), 1, "g" + index);
        }
        SimulatedNetwork simulation = builder.build();
        simulation.answerFilter = (domain, answer) -> {
            LegAnswer.Builder changed = answer.toBuilder();
            for (int srlg = 0; domain == 1 && srlg < srlgCount; srlg++) {
                changed.getLegsBuilder(0).addSharedSrlgs(srlg);
            }
            return changed.build();
        };

        Outcome outcome =
                simulation.routeFlow(NetworkBuilder.createFlow("a0", "d0", 200, Diversity.SRLG), List.of(), null);

        assertThat(outcome.paths())
                .extracting(path -> path.record().getLatencyUs())
                .containsExactly(4, 200);
    }

    /** A correction that corrects nothing tells the parent the least. */
    private static LegAnswer createEmptyRejection() {
        LegAnswer.Builder rejection = LegAnswer.newBuilder();
        rejection.getCorrectionBuilder().addAlternativesBuilder();
        return rejection.build();
    }

    /** Leg IDs stay true, because the simulation resolves them. */
    private static LegAnswer falsifyAnswer(Random random, LegAnswer answer, boolean alwaysRejects) {
        if (alwaysRejects) {
            return createEmptyRejection();
        }
        LegAnswer.Builder mutated = ((LegAnswer) mutateMessage(random, answer)).toBuilder();
        if (mutated.getLegsCount() == answer.getLegsCount()) {
            for (int index = 0; index < answer.getLegsCount(); index++) {
                mutated.getLegsBuilder(index).setId(answer.getLegs(index).getId());
            }
        }
        return mutated.build();
    }

    private static Message mutateMessage(Random random, Message message) {
        Message.Builder builder = message.toBuilder();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (!field.isRepeated()) {
                builder.setField(field, mutateValue(random, message.getField(field)));
                continue;
            }
            List<Object> values = new ArrayList<>();
            for (Object value : (List<?>) message.getField(field)) {
                int copyCount = random.nextInt(60) == 0 ? 2 * random.nextInt(2) : 1;
                for (int copy = 0; copy < copyCount; copy++) {
                    values.add(mutateValue(random, value));
                }
            }
            if (field.getName().equals("shared_srlgs") && random.nextBoolean()) {
                values.add(random.nextInt(8));
            }
            builder.setField(field, values);
        }
        return builder.build();
    }

    private static Object mutateValue(Random random, Object value) {
        if (value instanceof Message message) {
            return mutateMessage(random, message);
        }
        if (value instanceof Integer && random.nextInt(12) == 0) {
            return RandomNetworks.pickElement(
                    random, List.of(0, -1, Integer.MAX_VALUE, Latency.UNBOUNDED, random.nextInt(40)));
        }
        return value;
    }
}
