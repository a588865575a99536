package io.bulkhead.openflow;

import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.FIRST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.LAST;
import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.openflow.DataPlane.AuditResult;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.RuleId.SegmentId;
import io.bulkhead.openflow.SwitchCapacity.RejectedRule;
import io.bulkhead.openflow.wire.FlowMods;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.Wire;
import io.bulkhead.softswitch.core.ControllerSession;
import io.bulkhead.softswitch.core.OpenFlowSwitch;
import io.bulkhead.softswitch.pipeline.Messages;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.projectfloodlight.openflow.protocol.OFCapabilities;
import org.projectfloodlight.openflow.protocol.OFFeaturesReply;
import org.projectfloodlight.openflow.protocol.OFFlowStatsReply;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFMeterConfigStatsReply;
import org.projectfloodlight.openflow.protocol.OFMeterFeaturesStatsReply;
import org.projectfloodlight.openflow.protocol.OFMeterMod;
import org.projectfloodlight.openflow.protocol.OFType;
import org.projectfloodlight.openflow.protocol.action.OFAction;
import org.projectfloodlight.openflow.protocol.action.OFActionOutput;
import org.projectfloodlight.openflow.protocol.action.OFActionSetQueue;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;
import org.projectfloodlight.openflow.protocol.instruction.OFInstructionApplyActions;
import org.projectfloodlight.openflow.protocol.instruction.OFInstructionWriteMetadata;
import org.projectfloodlight.openflow.protocol.meterband.OFMeterBand;
import org.projectfloodlight.openflow.protocol.meterband.OFMeterBandDrop;
import org.projectfloodlight.openflow.types.U64;

/** Switches that report rules, errors and features otherwise than Open vSwitch does. */
class SwitchDialectTest {
    private static final int CYCLE_MS = 30_000;
    private static final MeterLimit HOP_LIMIT = new MeterLimit(1_001, 5_003);
    private static final int ROUTE_LABEL = 500;

    private final TestDomain domain = new TestDomain();
    private final TestReplica replica = new TestReplica(domain);

    static Stream<UnaryOperator<List<OFInstruction>>> listEquivalentEncodings() {
        return Stream.of(
                Lists::reverse,
                instructions -> Stream.concat(
                                instructions.stream(),
                                Stream.of(
                                        FACTORY.instructions().clearActions(),
                                        FACTORY.instructions().writeActions(List.of())))
                        .toList(),
                instructions -> Lists.transform(
                        instructions,
                        instruction -> instruction instanceof OFInstructionWriteMetadata write
                                ? FACTORY.instructions().writeMetadata(write.getMetadata(), U64.of(0xffff_ffffL))
                                : instruction),
                rewriteActions(actions -> Lists.transform(
                        actions,
                        action -> action instanceof OFActionOutput output
                                ? FACTORY.actions().output(output.getPort(), 0xffe5)
                                : action)),
                rewriteActions(actions -> Stream.concat(
                                actions.stream().filter(OFActionSetQueue.class::isInstance),
                                actions.stream().filter(action -> !(action instanceof OFActionSetQueue)))
                        .toList()));
    }

    @ParameterizedTest
    @MethodSource("listEquivalentEncodings")
    void equivalentInstructionsAreNeitherReportedNorRewritten(UnaryOperator<List<OFInstruction>> encoding) {
        setReplyFilter(rewriteInstructions(encoding));
        startTerm(1);
        replica.advanceTime(CYCLE_MS);
        replica.driver.closeDataPlane();
        replica.takeChanges();

        startTerm(2);
        replica.advanceTime(CYCLE_MS);

        assertThat(replica.takeChanges()).isEmpty();
        assertThat(replica.audits).hasSize(2 * TestDomain.SWITCH_COUNT).noneMatch(AuditResult::hasDifference);
    }

    @Test
    void actionsThatDoNotCommuteAreAltered() {
        startTerm(1);
        setReplyFilter(rewriteInstructions(rewriteActions(Lists::reverse)));

        replica.advanceTime(CYCLE_MS);

        assertThat(replica.audits).anyMatch(audit -> !audit.missingVersions().isEmpty());
    }

    /** The first match has mpls_label under a full mask, eth_dst under an empty one, and eth_type. */
    @Test
    void masksThatSelectAllOrNoBitsAndTheOrderOfFieldsAreNoDifference() {
        byte[] masked = readEntry(
                "00010026" + "8000450800000064000fffff" + "8000070c" + "00".repeat(12) + "80000a028847" + "0000");
        byte[] exact = readEntry("00010012" + "80000a028847" + "8000440400000064" + "00".repeat(6));

        assertThat(masked).isEqualTo(exact);
    }

    @ParameterizedTest
    @CsvSource({"1, 1005, 0", "10, 1005, 0", "64, 100, 1"})
    void meterThatTheSwitchRoundsAndCapsIsNotAltered(long rateStep, long maxBurst, int expectedRewriteCount) {
        setReplyFilter(rewriteMeters(rate -> (rate + rateStep - 1) / rateStep * rateStep, maxBurst));
        startTerm(1);
        long hopMeterId = findHopMeter().getMeterId();

        replica.advanceTime(3 * CYCLE_MS);

        assertThat(replica.audits).isNotEmpty().noneMatch(AuditResult::hasDifference);
        assertThat(replica.connections.get(FIRST).sentMessages)
                .filteredOn(change -> change instanceof OFMeterMod meter && meter.getMeterId() == hopMeterId)
                .hasSize(expectedRewriteCount);
    }

    @ParameterizedTest
    @CsvSource({"1001, 12", "1400, 5003", "1, 5003", "1000000, 5003"})
    void alteredMeterIsRepairedAndReported(long rateKbps, long burstKbit) {
        startTerm(1);
        OFMeterMod original = findHopMeter();
        OpenFlowSwitch device = domain.switches.get(FIRST);
        ControllerSession tool = device.connect(reply -> {});
        device.receiveMessage(tool, Messages.encode(FACTORY.buildHello().build()), 0);
        device.receiveMessage(
                tool,
                MeterMods.createModification(MeterMods.createBitMeter(original.getMeterId(), rateKbps, burstKbit)),
                0);

        replica.advanceTime(2 * CYCLE_MS);

        assertThat(findHopMeter().getMeters()).isEqualTo(original.getMeters());
        assertThat(replica.audits).filteredOn(AuditResult::hasDifference).hasSize(1);
    }

    @Test
    void smallChangeOfARateReachesASwitchThatWasDisconnected() {
        DataPlane dataPlane = startTerm(1);
        replica.takeChanges();
        replica.disconnect(FIRST);
        putHop(dataPlane, new MeterLimit(HOP_LIMIT.rateKbps() + 1, HOP_LIMIT.burstKbit()));
        dataPlane.flush(() -> {});

        replica.connect(FIRST);

        assertThat(replica.takeChanges()).extracting(OFMessage::getType).containsExactly(OFType.METER_MOD);
    }

    /** An ONF error, a Nicira error, an unknown code of FLOW_MOD_FAILED, and an unknown type. */
    @ParameterizedTest
    @CsvSource({
        "ffff0a284f4e4600, EXPERIMENTER 4f4e4600/2600",
        "ffff000c00002320, EXPERIMENTER 00002320/12",
        "00050063, FLOW_MOD_FAILED/99",
        "00630001, 99/1"
    })
    void unknownErrorIsARejectedChange(String body, String expectedDescription) {
        DataPlane dataPlane = startTerm(1);
        domain.switches.get(1).getTables().setMaxEntryCount(2, 1);
        replica.connections.get(1).replyCorruption =
                reply -> Wire.getType(reply) == Wire.ERROR ? createError(Wire.getXid(reply), body) : reply;

        dataPlane.putSegment(1, 900, DataPlane.NO_LABEL, TestDomain.getPortTo(LAST));
        dataPlane.flush(() -> {});
        domain.runEvents();

        assertThat(replica.unavailableReasons).isEmpty();
        assertThat(replica.capacities.get(1).rejectedRules())
                .containsExactly(new RejectedRule(new SegmentId(900), expectedDescription, false, false));
    }

    @Test
    void unknownErrorDoesNotDisconnectAFollower() {
        TestReplica.Connection connection = replica.connections.get(1);

        connection.session.onMessage(createError(77, "ffff000c00002320"));

        assertThat(connection.isClosed).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void switchThatDeclaresNoUsableMetersGetsNoHop(boolean hasMeters) {
        reconnectWithFilter(reply -> reply instanceof OFMeterFeaturesStatsReply features
                ? features.createBuilder()
                        .setFeatures(features.getFeatures()
                                .createBuilder()
                                .setMaxMeter(hasMeters ? 100 : 0)
                                .setBandTypes(hasMeters ? 0 : 2)
                                .build())
                        .build()
                : reply);

        startTerm(1);

        assertThat(replica.capacities.get(FIRST).rejectedRules())
                .extracting(RejectedRule::id)
                .contains(new RuleId.HopId(FIRST_BOUNDARY, ROUTE_LABEL));
    }

    @Test
    void switchWithoutPortStatisticsIsUnavailable() {
        reconnectWithFilter(reply -> reply instanceof OFFeaturesReply features
                ? features.createBuilder()
                        .setCapabilities(Set.of(OFCapabilities.FLOW_STATS))
                        .build()
                : reply);

        startTerm(1);

        assertThat(replica.unavailableReasons.get(FIRST)).isEqualTo("lacks the capability OFPC_PORT_STATS");
    }

    @Test
    void barriersSeparateAMetersModificationFromItsReadings() {
        DataPlane dataPlane = startTerm(1);
        replica.takeChanges();

        putHop(dataPlane, new MeterLimit(2_000, 10_000));
        dataPlane.flush(() -> {});
        domain.runEvents();

        assertThat(replica.connections.get(FIRST).sentMessages)
                .extracting(OFMessage::getType)
                .containsSequence(
                        OFType.STATS_REQUEST,
                        OFType.BARRIER_REQUEST,
                        OFType.METER_MOD,
                        OFType.BARRIER_REQUEST,
                        OFType.STATS_REQUEST);
    }

    private DataPlane startTerm(long generation) {
        DataPlane dataPlane = replica.driver.openDataPlane();
        SynchronizationTest.putPathVia(dataPlane, 1);
        putHop(dataPlane, HOP_LIMIT);
        dataPlane.start(generation, replica);
        domain.runEvents();
        return dataPlane;
    }

    private static void putHop(DataPlane dataPlane, MeterLimit limit) {
        LegStart start =
                new LegStart(DataPlane.NO_LABEL, TestDomain.DESTINATION.getNumber(), 0, TestDomain.getPortTo(LAST));
        dataPlane.putHop(FIRST_BOUNDARY, ROUTE_LABEL, QueueClasses.STANDARD, limit, start);
    }

    /** Takes the changes that were sent. */
    private OFMeterMod findHopMeter() {
        return replica.takeChanges().stream()
                .filter(OFMeterMod.class::isInstance)
                .map(OFMeterMod.class::cast)
                .filter(meter -> ((OFMeterBandDrop) meter.getMeters().get(0)).getRate() == HOP_LIMIT.rateKbps())
                .findFirst()
                .orElseThrow();
    }

    private void setReplyFilter(UnaryOperator<OFMessage> filter) {
        replica.connections.values().forEach(connection -> connection.replyFilter = filter);
    }

    private void reconnectWithFilter(UnaryOperator<OFMessage> filter) {
        replica.disconnect(FIRST);
        TestReplica.Connection connection = replica.new Connection(domain.switches.get(FIRST));
        connection.replyFilter = filter;
        replica.connections.put(FIRST, connection);
        domain.runEvents();
    }

    private static UnaryOperator<List<OFInstruction>> rewriteActions(UnaryOperator<List<OFAction>> rewrite) {
        return instructions -> Lists.transform(
                instructions,
                instruction -> instruction instanceof OFInstructionApplyActions apply
                        ? FACTORY.instructions().applyActions(rewrite.apply(apply.getActions()))
                        : instruction);
    }

    private static UnaryOperator<OFMessage> rewriteInstructions(UnaryOperator<List<OFInstruction>> rewrite) {
        return reply -> reply instanceof OFFlowStatsReply flows
                ? flows.createBuilder()
                        .setEntries(Lists.transform(
                                flows.getEntries(),
                                entry -> entry.createBuilder()
                                        .setInstructions(rewrite.apply(entry.getInstructions()))
                                        .build()))
                        .build()
                : reply;
    }

    private static UnaryOperator<OFMessage> rewriteMeters(LongUnaryOperator roundRate, long maxBurst) {
        UnaryOperator<OFMeterBand> rewriteBand = band -> FACTORY.meterBands()
                .drop(
                        roundRate.applyAsLong(((OFMeterBandDrop) band).getRate()),
                        Math.min(((OFMeterBandDrop) band).getBurstSize(), maxBurst));
        return reply -> reply instanceof OFMeterConfigStatsReply meters
                ? meters.createBuilder()
                        .setEntries(Lists.transform(
                                meters.getEntries(),
                                meter -> meter.createBuilder()
                                        .setEntries(Lists.transform(meter.getEntries(), rewriteBand::apply))
                                        .build()))
                        .build()
                : reply;
    }

    private static byte[] readEntry(String match) {
        String length = "%04x".formatted(FlowMods.MATCH_OFFSET + match.length() / 2);
        List<byte[]> entries = new ArrayList<>();
        FlowMods.readEntries(HexFormat.of().parseHex("00".repeat(16) + length + "00".repeat(46) + match), entries::add);
        return entries.get(0);
    }

    private static byte[] createError(long xid, String body) {
        int length = Wire.HEADER_LENGTH + body.length() / 2;
        return ByteBuffer.allocate(length)
                .put((byte) Wire.VERSION)
                .put((byte) Wire.ERROR)
                .putShort((short) length)
                .putInt((int) xid)
                .put(HexFormat.of().parseHex(body))
                .array();
    }
}
