package io.bulkhead.softswitch.core;

import static io.bulkhead.softswitch.OpenFlowMessages.ADDRESSES;
import static io.bulkhead.softswitch.OpenFlowMessages.IP_PACKET;
import static io.bulkhead.softswitch.OpenFlowMessages.UDP_FRAME;
import static io.bulkhead.softswitch.OpenFlowMessages.applyActions;
import static io.bulkhead.softswitch.OpenFlowMessages.buildEntry;
import static io.bulkhead.softswitch.OpenFlowMessages.createForwardingEntry;
import static io.bulkhead.softswitch.OpenFlowMessages.createPacketMeter;
import static io.bulkhead.softswitch.OpenFlowMessages.matchLabel;
import static io.bulkhead.softswitch.OpenFlowMessages.matchPort;
import static io.bulkhead.softswitch.OpenFlowMessages.outputTo;
import static io.bulkhead.softswitch.OpenFlowMessages.parseHex;
import static io.bulkhead.softswitch.OpenFlowMessages.setLabel;
import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.projectfloodlight.openflow.protocol.OFBucket;
import org.projectfloodlight.openflow.protocol.OFGroupType;
import org.projectfloodlight.openflow.protocol.OFMeterFlags;
import org.projectfloodlight.openflow.protocol.OFMeterMod;
import org.projectfloodlight.openflow.protocol.OFMeterModCommand;
import org.projectfloodlight.openflow.protocol.OFMeterStats;
import org.projectfloodlight.openflow.protocol.OFMeterStatsReply;
import org.projectfloodlight.openflow.protocol.action.OFAction;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;
import org.projectfloodlight.openflow.protocol.match.Match;
import org.projectfloodlight.openflow.protocol.match.MatchField;
import org.projectfloodlight.openflow.types.ArpOpcode;
import org.projectfloodlight.openflow.types.EthType;
import org.projectfloodlight.openflow.types.IPv4Address;
import org.projectfloodlight.openflow.types.IpProtocol;
import org.projectfloodlight.openflow.types.MacAddress;
import org.projectfloodlight.openflow.types.OFBooleanValue;
import org.projectfloodlight.openflow.types.OFGroup;
import org.projectfloodlight.openflow.types.OFMetadata;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.TransportPort;
import org.projectfloodlight.openflow.types.U32;
import org.projectfloodlight.openflow.types.U64;
import org.projectfloodlight.openflow.types.U8;

final class ForwardingTest {
    private static final long SECOND_NS = 1_000_000_000;
    private static final OFAction PUSH = FACTORY.actions().pushMpls(EthType.MPLS_UNICAST);

    private final SwitchFixture fixture = new SwitchFixture(SwitchLimits.NONE);

    @Test
    void dropsAFrameThatMatchesNoEntry() {
        fixture.install(
                createForwardingEntry(1, 2), buildEntry(0, 1, matchPort(3)).build());

        assertThat(fixture.forwardFrame(2, UDP_FRAME)).containsExactly("NO_RULE");
        assertThat(fixture.forwardFrame(3, UDP_FRAME)).containsExactly("NO_OUTPUT");
    }

    @Test
    void fallsBackToTheLowerPriorityWhenTheHigherIsDeleted() {
        Match match = FACTORY.buildMatch()
                .setExact(MatchField.ETH_TYPE, EthType.IPv4)
                .setExact(MatchField.IPV4_SRC, IPv4Address.of("10.0.0.1"))
                .setExact(MatchField.IP_PROTO, IpProtocol.UDP)
                .setExact(MatchField.UDP_DST, TransportPort.of(4713))
                .build();
        fixture.install(
                buildEntry(0, 200, match, applyActions(outputTo(3))).build(),
                buildEntry(0, 201, match, applyActions(outputTo(2))).build());
        assertThat(fixture.forwardFrame(1, UDP_FRAME)).containsExactly("2:" + UDP_FRAME);

        fixture.install(
                FACTORY.buildFlowDeleteStrict().setPriority(201).setMatch(match).build());

        assertThat(fixture.forwardFrame(1, UDP_FRAME)).containsExactly("3:" + UDP_FRAME);
        assertThat(fixture.forwardFrame(1, UDP_FRAME.replace("1269", "126a"))).containsExactly("NO_RULE");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void agreesWithALinearSearchOverRandomPrefixes(long seed) {
        record Rule(int prefixLength, int address, int port) {}
        Random random = new Random(seed);
        Rule[] rulesByPriority = new Rule[60];
        for (int step = 0; step < 1000; step++) {
            int priority = random.nextInt(rulesByPriority.length);
            Rule old = rulesByPriority[priority];
            Rule rule =
                    old != null ? old : new Rule(27 + random.nextInt(6), random.nextInt(256), 2 + random.nextInt(3));
            Match match = FACTORY.buildMatch()
                    .setExact(MatchField.ETH_TYPE, EthType.IPv4)
                    .setMasked(MatchField.IPV4_DST, IPv4Address.of(rule.address).withMaskOfLength(rule.prefixLength))
                    .build();
            fixture.install(
                    old == null
                            ? buildEntry(0, priority, match, applyActions(outputTo(rule.port)))
                                    .build()
                            : FACTORY.buildFlowDeleteStrict()
                                    .setPriority(priority)
                                    .setMatch(match)
                                    .build());
            rulesByPriority[priority] = old == null ? rule : null;

            int destination = random.nextInt(256);
            String frame = UDP_FRAME.replace("0a000002", HexFormat.of().toHexDigits(destination));
            String expected = "NO_RULE";
            for (Rule candidate : rulesByPriority) {
                if (candidate != null && (candidate.address ^ destination) >>> (32 - candidate.prefixLength) == 0) {
                    expected = candidate.port + ":" + frame;
                }
            }
            assertThat(fixture.forwardFrame(1, frame)).as("step %d", step).containsExactly(expected);
        }
    }

    @Test
    void pushesLabelsThatInheritTheTtlAndTrafficClass() {
        OFAction setClass = FACTORY.actions().setField(FACTORY.oxms().mplsTc(U8.of((short) 1)));
        OFInstruction actions = applyActions(PUSH, setLabel(0x20), setClass, PUSH, setLabel(0x30), outputTo(2));
        fixture.install(buildEntry(0, 1, matchPort(1), actions).build());

        assertThat(fixture.forwardFrame(1, UDP_FRAME))
                .containsExactly("2:" + ADDRESSES + "8847" + "00030240" + "00020340" + IP_PACKET);
    }

    @Test
    void pushesMoreLabelsThanTheHeadroomHolds() {
        fixture.install(buildEntry(0, 1, matchPort(1), applyActions(PUSH, PUSH, PUSH, PUSH, outputTo(2)))
                .build());

        assertThat(fixture.forwardFrame(1, UDP_FRAME))
                .containsExactly("2:" + ADDRESSES + "8847" + "00000040".repeat(3) + "00000140" + IP_PACKET);
    }

    @Test
    void matchesTheInnerLabelAndMetadataInALaterTable() {
        Match inner = FACTORY.buildMatch()
                .setExact(MatchField.METADATA, OFMetadata.ofRaw(9))
                .setExact(MatchField.ETH_TYPE, EthType.MPLS_UNICAST)
                .setExact(MatchField.MPLS_LABEL, U32.of(0x20))
                .setExact(MatchField.MPLS_BOS, OFBooleanValue.TRUE)
                .build();
        fixture.install(
                buildEntry(
                                0,
                                1,
                                matchLabel(0x30),
                                applyActions(FACTORY.actions().popMpls(EthType.MPLS_UNICAST)),
                                FACTORY.instructions().writeMetadata(U64.of(9), U64.NO_MASK),
                                FACTORY.instructions().gotoTable(TableId.of(3)))
                        .build(),
                buildEntry(3, 1, inner, applyActions(FACTORY.actions().popMpls(EthType.IPv4), outputTo(2)))
                        .build());

        assertThat(fixture.forwardFrame(1, ADDRESSES + "8847" + "00030040" + "00020140" + IP_PACKET))
                .containsExactly("2:" + UDP_FRAME);
        assertThat(fixture.forwardFrame(1, ADDRESSES + "8847" + "00030040" + "00020040" + IP_PACKET))
                .containsExactly("NO_RULE");
    }

    @Test
    void dropsAFrameWhoseTtlExpires() {
        fixture.install(buildEntry(
                        0, 1, matchLabel(0x30), applyActions(FACTORY.actions().decMplsTtl(), outputTo(2)))
                .build());

        assertThat(fixture.forwardFrame(1, ADDRESSES + "884700030102"))
                .containsExactly("2:" + ADDRESSES + "884700030101");
        assertThat(fixture.forwardFrame(1, ADDRESSES + "884700030101")).containsExactly("TTL_EXPIRED");
    }

    @Test
    void forwardsTruncatedHeadersWithoutParsingThem() {
        fixture.install(buildEntry(0, 1, matchPort(1), applyActions(setLabel(5), outputTo(2)))
                .build());

        for (String frame : List.of(ADDRESSES + "884700", ADDRESSES + "0806", UDP_FRAME.substring(0, 70))) {
            assertThat(fixture.forwardFrame(1, frame)).containsExactly("2:" + frame);
        }
    }

    @Test
    void returnsAFrameToItsInputPortOnlyOnRequest() {
        fixture.install(createForwardingEntry(1, 1), createForwardingEntry(2, OFPort.IN_PORT.getPortNumber()));

        assertThat(fixture.forwardFrame(1, UDP_FRAME)).containsExactly("NO_OUTPUT");
        assertThat(fixture.forwardFrame(2, UDP_FRAME)).containsExactly("2:" + UDP_FRAME);
    }

    @Test
    void rewritesAnArpRequest() {
        Match match = FACTORY.buildMatch()
                .setExact(MatchField.ETH_TYPE, EthType.ARP)
                .setExact(MatchField.ARP_OP, ArpOpcode.REQUEST)
                .setExact(MatchField.ARP_TPA, IPv4Address.of("10.0.0.2"))
                .build();
        OFInstruction actions = applyActions(
                FACTORY.actions().setField(FACTORY.oxms().arpOp(ArpOpcode.REPLY)),
                FACTORY.actions().setField(FACTORY.oxms().arpSha(MacAddress.of(0xAABBCCDDEEFFL))),
                outputTo(2));
        fixture.install(buildEntry(0, 1, match, actions).build());
        String header = ADDRESSES + "0806" + "000108000604";
        String addresses = "0a000001" + "000000000000" + "0a000002";

        assertThat(fixture.forwardFrame(1, header + "0001" + "020000000001" + addresses))
                .containsExactly("2:" + header + "0002" + "aabbccddeeff" + addresses);
    }

    @Test
    void executesTheActionSetInTheSpecifiedOrder() {
        fixture.install(
                buildEntry(
                                0,
                                1,
                                matchPort(1),
                                FACTORY.instructions().writeActions(List.of(outputTo(2), setLabel(0x20))),
                                FACTORY.instructions().gotoTable(TableId.of(1)))
                        .build(),
                buildEntry(1, 1, matchPort(1), FACTORY.instructions().writeActions(List.of(outputTo(3), PUSH)))
                        .build());

        assertThat(fixture.forwardFrame(1, UDP_FRAME)).containsExactly("3:" + ADDRESSES + "884700020140" + IP_PACKET);
    }

    @Test
    void givesEachBucketOfAnAllGroupItsOwnCopy() {
        installGroup(OFGroupType.ALL, createBucket(2, PUSH, outputTo(2)), createBucket(3, outputTo(3)));

        assertThat(fixture.forwardFrame(1, UDP_FRAME))
                .containsExactly("2:" + ADDRESSES + "884700000140" + IP_PACKET, "3:" + UDP_FRAME);
    }

    @Test
    void failsOverToTheFirstLiveBucket() {
        installGroup(OFGroupType.FF, createBucket(2, outputTo(2)), createBucket(3, outputTo(3)));
        assertThat(fixture.forwardFrame(1, UDP_FRAME)).containsExactly("2:" + UDP_FRAME);

        fixture.device.setPortUp(fixture.device.getPort(2), false);

        assertThat(fixture.forwardFrame(1, UDP_FRAME)).containsExactly("3:" + UDP_FRAME);
    }

    @Test
    void deletesTheEntriesOfADeletedGroupOrMeter() {
        installGroup(OFGroupType.INDIRECT, createBucket(2, outputTo(2)));
        fixture.install(
                createPacketMeter(OFMeterModCommand.ADD, 5, 10, 10),
                buildEntry(0, 1, matchPort(3), FACTORY.instructions().meter(5)).build(),
                createForwardingEntry(4, 2));

        fixture.install(
                FACTORY.buildGroupDelete()
                        .setGroupType(OFGroupType.ALL)
                        .setGroup(OFGroup.of(1))
                        .build(),
                createPacketMeter(OFMeterModCommand.DELETE, 5, 10, 10));

        assertThat(fixture.forwardFrame(1, UDP_FRAME)).containsExactly("NO_RULE");
        assertThat(fixture.forwardFrame(3, UDP_FRAME)).containsExactly("NO_RULE");
        assertThat(fixture.forwardFrame(4, UDP_FRAME)).containsExactly("2:" + UDP_FRAME);
    }

    @Test
    void metersToTheBurstAndThenToTheRate() {
        fixture.install(
                createPacketMeter(OFMeterModCommand.ADD, 5, 10, 4),
                buildEntry(0, 1, matchPort(1), FACTORY.instructions().meter(5), applyActions(outputTo(2)))
                        .build());
        assertThat(countAdmittedFrames(20)).isEqualTo(4);

        fixture.nowNs += SECOND_NS / 4;
        assertThat(countAdmittedFrames(20)).isEqualTo(2);

        assertMeterCounts(40, 34);

        fixture.install(createPacketMeter(OFMeterModCommand.MODIFY, 5, 10, 7));
        assertThat(countAdmittedFrames(20))
                .as("a modification fills the bucket")
                .isEqualTo(7);
        assertMeterCounts(60, 47);
    }

    private void assertMeterCounts(int packetCount, int droppedCount) {
        OFMeterStats statistics = fixture.controller
                .request(FACTORY.buildMeterStatsRequest().setMeterId(5).build(), OFMeterStatsReply.class)
                .getEntries()
                .get(0);
        assertThat(statistics.getPacketInCount()).isEqualTo(U64.of(packetCount));
        assertThat(statistics.getBandStats().get(0).getPacketBandCount()).isEqualTo(U64.of(droppedCount));
    }

    @Test
    void metersKilobitsByFrameLength() {
        OFMeterMod meter = createPacketMeter(OFMeterModCommand.ADD, 5, 16, 0)
                .createBuilder()
                .setFlags(Set.of(OFMeterFlags.KBPS))
                .build();
        fixture.install(
                meter,
                buildEntry(0, 1, matchPort(1), FACTORY.instructions().meter(5), applyActions(outputTo(2)))
                        .build());

        assertThat(countAdmittedFrames(100)).isEqualTo(2000 / parseHex(UDP_FRAME).length);
    }

    @Test
    void keepsForwardingWithoutControllers() {
        fixture.install(createForwardingEntry(1, 2));

        fixture.device.disconnect(fixture.controller.session);

        assertThat(fixture.forwardFrame(1, UDP_FRAME)).containsExactly("2:" + UDP_FRAME);
    }

    private long countAdmittedFrames(int frameCount) {
        return IntStream.range(0, frameCount)
                .filter(index -> !fixture.forwardFrame(1, UDP_FRAME).contains("METERED"))
                .count();
    }

    private void installGroup(OFGroupType type, OFBucket... buckets) {
        fixture.install(
                FACTORY.buildGroupAdd()
                        .setGroupType(type)
                        .setGroup(OFGroup.of(1))
                        .setBuckets(List.of(buckets))
                        .build(),
                buildEntry(0, 1, matchPort(1), applyActions(FACTORY.actions().group(OFGroup.of(1))))
                        .build());
    }

    private static OFBucket createBucket(int watchPort, OFAction... actions) {
        return FACTORY.buildBucket()
                .setWatchPort(OFPort.of(watchPort))
                .setWatchGroup(OFGroup.ANY)
                .setActions(List.of(actions))
                .build();
    }
}
