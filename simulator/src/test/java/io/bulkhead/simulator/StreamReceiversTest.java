package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Protection;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Packet;
import io.bulkhead.simulator.runtime.Conditions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A stream from a, with receivers behind b and behind c, in its own domain, and on its own switch. */
class StreamReceiversTest {
    private static final String SOURCE = getEndpointId("a", 1);
    private static final String NEIGHBOUR = getEndpointId("a", 2);
    private static final String LOCAL = getEndpointId("a", 0);
    private static final String BEHIND_B = getEndpointId("e", 0);
    private static final String BEHIND_C = getEndpointId("f", 0);
    private static final String[] RECEIVERS = {NEIGHBOUR, LOCAL, BEHIND_B, BEHIND_C};
    private static final String[] TREE = {"200 a b e", "200/5000 a c f"};

    private ChainFixture fixture;
    private FlowSpec stream;

    /** By receiver and packet: the number of copies that have arrived. */
    private final Map<String, IntList> copyCounts = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void deliversToEachReceiverAndLeavesNothingAfterADelete(boolean hasRegions, boolean isEthernet) {
        createFixture(hasRegions, TREE);
        FlowSpec.Builder request = createStream(RECEIVERS);
        startStream(
                isEthernet
                        ? request
                        : request.clearEthernet().setGroupIp(239 << 24 | 1).setPort(4713));

        assertThat(countCopiesDuring(25_000))
                .hasSize(4)
                .allSatisfy((id, counts) -> assertThat(counts).containsOnly(1));
        assertHealthy(RECEIVERS);

        fixture.deleteFlow(stream, 1_000);
        for (String receiver : RECEIVERS) {
            assertThat(getRecord(receiver).getState()).isEqualTo(FlowState.DELETED);
            assertThat(fixture.fabric.walkTables(FlowKey.of(getFlow(receiver)), false))
                    .isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sixteenProtectedReceiversLoseNothingInACut(boolean hasRegions) {
        createFixture(hasRegions, "200 e b a", "400 e c a", "600 e d a");
        String[] receivers = IntStream.range(2, 2 + Receivers.MAX_COUNT)
                .mapToObj(index -> getEndpointId("e", index))
                .toArray(String[]::new);
        startStream(createStream(receivers).setSource(LOCAL).setProtection(Protection.ONE_PLUS_ONE));
        assertThat(countCopiesDuring(500).values()).hasSize(16).containsOnly(Set.of(2));

        fixture.cutLink("b");

        assertThat(countCopiesDuring(3_000).values())
                .allSatisfy(counts -> assertThat(counts).doesNotContain(0));
        assertThat(countCopiesDuring(500).values()).containsOnly(Set.of(2));
        assertHealthy(receivers);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void liarAffectsOnlyTheReceiverBehindIt(boolean hasRegions) {
        createFixture(hasRegions, TREE);
        startStream(createStream(RECEIVERS));
        List<Long> versions = listVersions(NEIGHBOUR, LOCAL, BEHIND_B);

        fixture.dropPackets(false, wire -> wire.from().getDomain().equals("c"));
        fixture.liar.getScript("c").commandFilter =
                commands -> commands.toBuilder().clearHops().build();

        assertOnlyMissing(BEHIND_C, countCopiesDuring(30_000));
        assertThat(listVersions(NEIGHBOUR, LOCAL, BEHIND_B)).isEqualTo(versions);
        assertHealthy(NEIGHBOUR, LOCAL, BEHIND_B);
        assertThat(getRecord(BEHIND_C).getState()).isEqualTo(FlowState.REFUSED);
    }

    @Test
    void deleteWaitsForTheRemovalAtAFormerSource() {
        createFixture(false, TREE);
        startStream(createStream(BEHIND_B, BEHIND_C));
        fixture.cluster.getGroup("a").injectFault(Group.Fault.KILL, 20_000 * ChainFixture.MS, true);
        String newReceiver = getEndpointId("b", 0);
        stream = fixture.putFlow(createStream(newReceiver).setSource(getEndpointId("e", 1)), 3_000);

        fixture.deleteFlow(stream, 10_000);
        assertThat(getRecord(newReceiver).getState()).isNotEqualTo(FlowState.DELETED);

        fixture.runForMs(20_000);
        assertThat(List.of(BEHIND_B, BEHIND_C, newReceiver))
                .allSatisfy(id -> assertThat(getRecord(id).getState()).isEqualTo(FlowState.DELETED));
    }

    /** The delete of the second receiver waits for that of the first, which the last put supersedes. */
    @Test
    void deleteThatWaitsForASupersededReceiverEnds() {
        createFixture(false, TREE);
        fixture.putFlow(createStream(BEHIND_C), 1_000);
        fixture.cluster.getGroup("a").injectFault(Group.Fault.PAUSE, 8_000 * MS, true);
        String source = getEndpointId("e", 1);
        String omitted = getEndpointId("b", 0);
        fixture.putFlow(createStream(omitted).setSource(source), 1_000);
        fixture.putFlow(createStream(BEHIND_B).setSource(source), 1_000);

        stream = fixture.putFlow(createStream(BEHIND_B, BEHIND_C).setSource(source), 20_000);

        assertThat(getRecord(omitted).getState()).isEqualTo(FlowState.DELETED);
        assertHealthy(BEHIND_B, BEHIND_C);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeBetweenDestinationAndDestinationsLosesAndRepeatsNoPacket(boolean hasRegions) {
        for (String receiver : List.of(NEIGHBOUR, LOCAL, BEHIND_B)) {
            createFixture(hasRegions, TREE);
            FlowSpec several = createStream(receiver, BEHIND_C).build();
            stream = several;
            FlowSpec single = fixture.putFlow(createStream().setDestination(receiver), 1_000);
            IntList counts = sendToBothForms(single);

            fixture.putFlow(several.toBuilder(), 1_000);
            assertHealthy(receiver, BEHIND_C);
            assertThat(fixture.getRecord(single).getState()).isEqualTo(FlowState.DELETED);
            fixture.putFlow(single.toBuilder(), 6_000);

            assertThat(getRecord(receiver).getState()).isEqualTo(FlowState.DELETED);
            assertThat(fixture.getRecord(single).getState()).isEqualTo(FlowState.INSTALLED);
            assertThat(Set.copyOf(counts.subList(0, counts.size() - 5)))
                    .as(receiver)
                    .containsOnly(1);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "false, e, false",
        "false, e, true",
        "false, b, false",
        "false, a, false",
        "true, e, false",
        "true, east, true",
        "true, b, false"
    })
    void changeOfFormLosesNoPacketWhileAGroupIsDown(boolean hasRegions, String group, boolean endsAsSingle) {
        createFixture(hasRegions, TREE);
        stream = createStream(BEHIND_B).build();
        FlowSpec single = createStream().setDestination(BEHIND_B).build();
        fixture.putFlow((endsAsSingle ? stream : single).toBuilder(), 1_000);
        IntList counts = sendToBothForms(single);
        fixture.cluster.getGroup(group).injectFault(Group.Fault.KILL, 20_000 * ChainFixture.MS, true);
        fixture.runForMs(4_000);
        FlowSpec later = endsAsSingle ? single : getFlow(BEHIND_B);

        fixture.putFlow((endsAsSingle ? single : stream).toBuilder(), 15_000);
        assertThat(fixture.getRecord(later).getRefusal().getReason()).isEqualTo(RefusalReason.DOMAIN_UNAVAILABLE);
        fixture.runForMs(15_000);

        assertThat(fixture.getRecord(later).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(endsAsSingle ? getFlow(BEHIND_B) : single).getState())
                .isEqualTo(FlowState.DELETED);
        assertThat(Set.copyOf(counts.subList(0, counts.size() - 5))).containsOnly(1);
    }

    @Test
    void deleteRemovesTheEarlierFormWhileADomainIsDown() {
        createFixture(false, TREE);
        FlowSpec single = fixture.putFlow(createStream().setDestination(BEHIND_B), 1_000);
        fixture.cluster.getGroup("e").injectFault(Group.Fault.KILL, 60_000 * ChainFixture.MS, true);
        fixture.putFlow(createStream(BEHIND_B), 15_000);
        assertThat(fixture.isForwarding(single)).isTrue();

        fixture.deleteFlow(single, 500);

        assertThat(fixture.getRecord(single).getState()).isEqualTo(FlowState.DELETED);
        assertThat(fixture.isForwarding(single)).isFalse();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusedChangeOfFormLosesNoPacket() {
        assertChangeAndReturnLoseNoPacket(1, 1_000);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void changeOfFormThatIsUndoneAtOnceLosesNoPacket() {
        assertChangeAndReturnLoseNoPacket(50_000, 0);
    }

    private void assertChangeAndReturnLoseNoPacket(int maxLatencyUs, long durationMs) {
        createFixture(false, TREE);
        stream = createStream(BEHIND_B).build();
        FlowSpec single = fixture.putFlow(createStream().setDestination(BEHIND_B), 1_000);
        IntList counts = sendToBothForms(single);

        fixture.putFlow(stream.toBuilder().setMaxLatencyUs(maxLatencyUs), durationMs);
        fixture.putFlow(single.toBuilder(), 1_000);

        assertThat(Set.copyOf(counts.subList(0, counts.size() - 5))).containsOnly(1);
    }

    /** Returns the number of deliveries for each instant. Each form has its own tag, so every instant has a packet for both. */
    private IntList sendToBothForms(FlowSpec single) {
        IntList counts = new IntArrayList();
        fixture.repeatTask(2, () -> {
            int number = counts.size();
            counts.add(0);
            for (FlowSpec flow : List.of(single, getFlow(single.getDestination()))) {
                fixture.fabric.sendPacket(
                        FlowKey.of(flow),
                        (wires, outcome) ->
                                counts.set(number, counts.getInt(number) + (outcome.equals(Packet.DELIVERED) ? 1 : 0)));
            }
        });
        return counts;
    }

    @Test
    void refusedReceiverDoesNotDelayTheOthers() {
        createFixture(false, TREE);
        startStream(createStream(RECEIVERS).setBandwidthKbps(6_000));

        assertOnlyMissing(BEHIND_C, countCopiesDuring(1_000));
        assertThat(getRecord(BEHIND_C).getState()).isEqualTo(FlowState.REFUSED);
        assertHealthy(NEIGHBOUR, LOCAL, BEHIND_B);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void receiverThatIsRefusedAHigherRateThrottlesNoOther(boolean hasRegions) {
        createFixture(hasRegions, "200/600 a b e", "200/300 a c f");
        startStream(createStream(RECEIVERS).setBandwidthKbps(200));
        for (int bandwidthKbps : List.of(400, 2_000)) {
            stream = stream.toBuilder().setBandwidthKbps(bandwidthKbps).build();
            fixture.cluster.getOperator().putFlow(stream);
            assertThat(countCopiesDuring(3_000).values()).containsOnly(Set.of(1));
        }
        List<Long> versions = listVersions(RECEIVERS);
        fixture.cluster.getGroup("a").loseDisks(false, 500 * MS);
        assertThat(countCopiesDuring(15_000).values()).containsOnly(Set.of(1));
        assertThat(listVersions(RECEIVERS)).isEqualTo(versions);
        assertHealthy(NEIGHBOUR, LOCAL);

        // 1,000 more packets a second exceed both earlier rates.
        Map<String, Integer> bitCounts = new HashMap<>();
        fixture.fabric.setFrameFilter((wire, frame) -> {
            bitCounts.merge(wire.from().getDomain() + wire.to().getDomain(), 8 * frame.getLength(), Integer::sum);
            return true;
        });
        AtomicInteger lostCount = new AtomicInteger();
        fixture.repeatTask(
                1,
                () -> fixture.fabric.sendPacket(
                        FlowKey.of(getFlow(NEIGHBOUR)),
                        (wires, outcome) -> lostCount.addAndGet(outcome.equals(Packet.DELIVERED) ? 0 : 1)));
        fixture.runForMs(10_000);

        assertThat(lostCount).hasValue(0);
        assertThat(bitCounts.get("ab") / 10_000).isBetween(380, 500);
        assertThat(bitCounts.get("ac") / 10_000).isBetween(190, 250);
        assertHealthy(NEIGHBOUR, LOCAL);
    }

    @Test
    void receiversJoinAndLeaveWithoutLossForTheOthers() {
        createFixture(false, TREE);
        startStream(createStream(LOCAL, BEHIND_B));

        for (String receiver : List.of(NEIGHBOUR, BEHIND_C)) {
            stream = createStream(LOCAL, BEHIND_B, receiver).build();
            fixture.cluster.getOperator().putFlow(stream);
            assertThat(countCopiesDuring(1_000).values()).containsOnly(Set.of(1));
            assertHealthy(LOCAL, BEHIND_B, receiver);
        }
        assertThat(getRecord(NEIGHBOUR).getState()).isEqualTo(FlowState.DELETED);
        assertThat(fixture.isForwarding(getFlow(NEIGHBOUR))).isFalse();
        assertThat(fixture.isForwarding(getFlow(BEHIND_C))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"a, false", "a, true", "west, true", "e, false"})
    void groupWithEmptyDisksKeepsEveryCopy(String groupId, boolean hasRegions) {
        createFixture(hasRegions, TREE);
        startStream(createStream(RECEIVERS));
        List<Long> versions = listVersions(RECEIVERS);

        fixture.cluster.getGroup(groupId).loseDisks(false, 500 * MS);

        assertThat(countCopiesDuring(15_000).values()).containsOnly(Set.of(1));
        assertThat(listVersions(RECEIVERS)).isEqualTo(versions);
        assertHealthy(RECEIVERS);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void eachReceiverIsAnOrphanUntilItIsRequestedAgain(boolean hasRegions, boolean losesAllGroups) {
        createFixture(hasRegions, TREE);
        fixture.cluster.getGroup(Network.PARENT_GROUP).saveBackup();
        startStream(createStream(RECEIVERS));

        if (losesAllGroups) {
            fixture.cluster.getGroups().forEach(group -> group.loseDisks(false, 500 * MS));
        } else {
            fixture.cluster.getGroup(Network.PARENT_GROUP).restoreBackup(500 * MS);
        }

        assertThat(countCopiesDuring(15_000).values()).containsOnly(Set.of(1));
        assertThat(new OrphanClient(fixture).listOrphans()).hasSize(RECEIVERS.length);
        fixture.cluster.getOperator().putFlow(stream);
        assertThat(countCopiesDuring(5_000).values()).containsOnly(Set.of(1));
        assertThat(new OrphanClient(fixture).listOrphans()).isEmpty();
        assertHealthy(RECEIVERS);
    }

    private void createFixture(boolean hasRegions, String... chains) {
        Map<String, String> regionIds = Map.of("a", "west", "b", "west", "e", "east");
        fixture = new ChainFixture(
                Conditions.FAST, hasRegions ? regionIds : Map.of(), Map.of("a", 1, "e", Receivers.MAX_COUNT), chains);
    }

    private static FlowSpec.Builder createStream(String... receivers) {
        return FlowSpec.newBuilder()
                .setId("goose")
                .setSource(SOURCE)
                .addAllDestinations(new TreeSet<>(List.of(receivers)))
                .setBandwidthKbps(1_000)
                .setMaxLatencyUs(50_000)
                .setEthernet(EthernetHeader.newBuilder()
                        .setDestinationMac(0x010c_cd01_0001L)
                        .setEtherType(0x88b8)
                        .setVlanId(10)
                        .setPcp(4));
    }

    private void startStream(FlowSpec.Builder request) {
        stream = fixture.putFlow(request, 1_000);
        for (FlowSpec flow : Receivers.listFlows(stream)) {
            IntList counts = new IntArrayList();
            copyCounts.put(flow.getDestination(), counts);
            fixture.repeatTask(20, () -> {
                int number = counts.size();
                counts.add(0);
                fixture.fabric.sendPacket(
                        FlowKey.of(flow),
                        (wires, outcome) ->
                                counts.set(number, counts.getInt(number) + (outcome.equals(Packet.DELIVERED) ? 1 : 0)));
            });
        }
    }

    /** Returns, by receiver, the distinct numbers of copies of the packets that are sent within {@code durationMs}. */
    private Map<String, Set<Integer>> countCopiesDuring(long durationMs) {
        int firstNumber = copyCounts.values().iterator().next().size();
        fixture.runForMs(durationMs + 10);
        Map<String, Set<Integer>> result = new TreeMap<>();
        copyCounts.forEach((id, counts) -> result.put(id, Set.copyOf(counts.subList(firstNumber, counts.size() - 1))));
        return result;
    }

    private static void assertOnlyMissing(String receiver, Map<String, Set<Integer>> counts) {
        assertThat(counts)
                .allSatisfy((id, count) -> assertThat(count).as(id).containsOnly(id.equals(receiver) ? 0 : 1));
    }

    private FlowSpec getFlow(String receiver) {
        return Receivers.listFlows(stream.toBuilder()
                        .clearDestinations()
                        .addDestinations(receiver)
                        .build())
                .get(0);
    }

    private FlowRecord getRecord(String receiver) {
        return fixture.getRecord(getFlow(receiver));
    }

    private List<Long> listVersions(String... receivers) {
        return List.of(receivers).stream()
                .flatMap(receiver -> getRecord(receiver).getPathsList().stream())
                .map(PathRecord::getVersion)
                .toList();
    }

    private void assertHealthy(String... receivers) {
        for (String receiver : receivers) {
            assertThat(getRecord(receiver).getState()).as(receiver).isEqualTo(FlowState.INSTALLED);
            assertThat(getRecord(receiver).getHealth().getCause()).as(receiver).isEqualTo(FlowHealth.Cause.NONE);
        }
    }
}
