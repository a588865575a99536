package io.bulkhead.softswitch.core;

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
import static org.assertj.core.api.Assertions.tuple;

import io.bulkhead.softswitch.core.SwitchFixture.Controller;
import io.bulkhead.softswitch.pipeline.Messages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.projectfloodlight.openflow.protocol.OFBadRequestCode;
import org.projectfloodlight.openflow.protocol.OFBucket;
import org.projectfloodlight.openflow.protocol.OFControllerRole;
import org.projectfloodlight.openflow.protocol.OFEchoReply;
import org.projectfloodlight.openflow.protocol.OFErrorMsg;
import org.projectfloodlight.openflow.protocol.OFFeaturesReply;
import org.projectfloodlight.openflow.protocol.OFFlowModFailedCode;
import org.projectfloodlight.openflow.protocol.OFFlowModFlags;
import org.projectfloodlight.openflow.protocol.OFFlowStatsEntry;
import org.projectfloodlight.openflow.protocol.OFFlowStatsReply;
import org.projectfloodlight.openflow.protocol.OFGroupMod;
import org.projectfloodlight.openflow.protocol.OFGroupModFailedCode;
import org.projectfloodlight.openflow.protocol.OFGroupType;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFMeterModCommand;
import org.projectfloodlight.openflow.protocol.OFMeterStatsReply;
import org.projectfloodlight.openflow.protocol.OFPacketIn;
import org.projectfloodlight.openflow.protocol.OFPortDescStatsReply;
import org.projectfloodlight.openflow.protocol.OFPortState;
import org.projectfloodlight.openflow.protocol.OFRoleReply;
import org.projectfloodlight.openflow.protocol.OFRoleRequestFailedCode;
import org.projectfloodlight.openflow.protocol.OFStatsReply;
import org.projectfloodlight.openflow.protocol.OFStatsRequest;
import org.projectfloodlight.openflow.protocol.OFType;
import org.projectfloodlight.openflow.protocol.errormsg.OFBadRequestErrorMsg;
import org.projectfloodlight.openflow.protocol.errormsg.OFFlowModFailedErrorMsg;
import org.projectfloodlight.openflow.protocol.errormsg.OFGroupModFailedErrorMsg;
import org.projectfloodlight.openflow.protocol.errormsg.OFRoleRequestFailedErrorMsg;
import org.projectfloodlight.openflow.protocol.match.Match;
import org.projectfloodlight.openflow.protocol.match.MatchField;
import org.projectfloodlight.openflow.protocol.ver13.OFTypeSerializerVer13;
import org.projectfloodlight.openflow.types.DatapathId;
import org.projectfloodlight.openflow.types.OFBufferId;
import org.projectfloodlight.openflow.types.OFGroup;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U32;
import org.projectfloodlight.openflow.types.U64;

final class ControlChannelTest {
    private static final int UNLIMITED = SwitchLimits.UNLIMITED;

    private final SwitchFixture fixture = new SwitchFixture(SwitchLimits.NONE);
    private final Controller first = fixture.controller;
    private final Controller second = fixture.new Controller();

    @Test
    void describesItsDatapathAndPorts() {
        fixture.device.setPortUp(fixture.device.getPort(2), false);
        first.takeMessages();

        assertThat(first.request(FACTORY.buildFeaturesRequest().build(), OFFeaturesReply.class)
                        .getDatapathId())
                .isEqualTo(DatapathId.of(7));
        assertThat(first.request(FACTORY.buildPortDescStatsRequest().build(), OFPortDescStatsReply.class)
                        .getEntries())
                .extracting(port -> port.getState().contains(OFPortState.LIVE))
                .containsExactly(true, false, true, true);
    }

    @Test
    void answersEveryOtherSupportedMultipartRequest() {
        List<OFStatsRequest<?>> requests = List.of(
                FACTORY.buildDescStatsRequest().build(),
                FACTORY.buildTableStatsRequest().build(),
                FACTORY.buildAggregateStatsRequest().setOutGroup(OFGroup.ANY).build(),
                FACTORY.buildPortStatsRequest().setPortNo(OFPort.ANY).build(),
                FACTORY.buildGroupStatsRequest().setGroup(OFGroup.ALL).build(),
                FACTORY.buildGroupDescStatsRequest().build(),
                FACTORY.buildMeterFeaturesStatsRequest().build());

        for (OFStatsRequest<?> request : requests) {
            assertThat(first.request(request, OFStatsReply.class).getStatsType())
                    .isEqualTo(request.getStatsType());
        }
    }

    @Test
    void fencesAMasterOfAnOlderGeneration() {
        first.request(requestMaster(5), OFRoleReply.class);
        second.request(requestMaster(6), OFRoleReply.class);

        assertThat(first.request(createForwardingEntry(1, 2), OFBadRequestErrorMsg.class)
                        .getCode())
                .isEqualTo(OFBadRequestCode.IS_SLAVE);
        assertThat(first.request(requestMaster(5), OFRoleRequestFailedErrorMsg.class)
                        .getCode())
                .isEqualTo(OFRoleRequestFailedCode.STALE);
        assertThat(fixture.forwardFrame(1, UDP_FRAME)).containsExactly("NO_RULE");
        assertThat(second.session.getRole()).isEqualTo(OFControllerRole.ROLE_MASTER);
    }

    @Test
    void forgetsTablesSessionsAndGenerationOnReboot() {
        first.request(requestMaster(5), OFRoleReply.class);
        fixture.install(createForwardingEntry(1, 2));

        fixture.device.reboot();

        assertThat(first.send(createForwardingEntry(1, 3))).isEmpty();
        assertThat(fixture.forwardFrame(1, UDP_FRAME)).containsExactly("NO_RULE");
        assertThat(fixture.new Controller()
                        .request(requestMaster(1), OFRoleReply.class)
                        .getGenerationId())
                .isEqualTo(U64.of(1));
    }

    @Test
    void sendsASlavePortStatusButNoPacketIn() {
        first.request(requestMaster(1), OFRoleReply.class);
        second.request(requestMaster(2), OFRoleReply.class);
        second.send(createForwardingEntry(1, OFPort.CONTROLLER.getPortNumber()));

        fixture.forwardFrame(1, UDP_FRAME);
        fixture.device.setPortUp(fixture.device.getPort(3), false);

        assertThat(first.takeMessages()).extracting(OFMessage::getType).containsExactly(OFType.PORT_STATUS);
        List<OFMessage> messages = second.takeMessages();
        assertThat(messages).extracting(OFMessage::getType).containsExactly(OFType.PACKET_IN, OFType.PORT_STATUS);
        OFPacketIn packetIn = (OFPacketIn) messages.get(0);
        assertThat(packetIn.getData()).isEqualTo(parseHex(UDP_FRAME));
        assertThat(packetIn.getMatch()).isEqualTo(matchPort(1));
    }

    @Test
    void sendsNoAsynchronousMessageThatIsMasked() {
        fixture.install(FACTORY.buildAsyncSet().build());

        fixture.device.setPortUp(fixture.device.getPort(3), false);

        assertThat(first.takeMessages()).isEmpty();
        assertThat(second.takeMessages()).hasSize(1);
    }

    @Test
    void sendsAPacketOutThroughTheTables() {
        fixture.install(
                createForwardingEntry(1, 2),
                FACTORY.buildPacketOut()
                        .setBufferId(OFBufferId.NO_BUFFER)
                        .setInPort(OFPort.of(1))
                        .setActions(List.of(outputTo(4), outputTo(OFPort.TABLE.getPortNumber())))
                        .setData(parseHex(UDP_FRAME))
                        .build());

        assertThat(fixture.getOutcomes()).containsExactly("4:" + UDP_FRAME, "2:" + UDP_FRAME);
    }

    @Test
    void endsALoopThroughTheTablePort() {
        fixture.install(
                createForwardingEntry(1, OFPort.TABLE.getPortNumber()),
                FACTORY.buildPacketOut()
                        .setBufferId(OFBufferId.NO_BUFFER)
                        .setInPort(OFPort.of(1))
                        .setActions(List.of(outputTo(OFPort.TABLE.getPortNumber())))
                        .setData(parseHex(UDP_FRAME))
                        .build());

        assertThat(fixture.getOutcomes()).containsExactly("TTL_EXPIRED");
    }

    @Test
    void splitsLargeRepliesAndReturnsEachEntryOnce() {
        int count = 3000;
        for (int label = 1; label <= count; label++) {
            fixture.install(
                    createPacketMeter(OFMeterModCommand.ADD, label, 10, 10),
                    buildEntry(1, 1, matchLabel(label), applyActions(outputTo(2)))
                            .build());
        }

        List<OFMessage> flowParts = first.send(requestAllEntries());
        List<OFMessage> meterParts = first.send(
                FACTORY.buildMeterStatsRequest().setMeterId(0xFFFF_FFFFL).build());
        List<OFMessage> configParts = first.send(
                FACTORY.buildMeterConfigStatsRequest().setMeterId(0xFFFF_FFFFL).build());

        for (List<OFMessage> parts : List.of(flowParts, meterParts, configParts)) {
            assertThat(parts).hasSizeGreaterThan(1).allMatch(part -> Messages.encode(part).length <= 0xFFFF);
            assertThat(parts)
                    .filteredOn(part -> ((OFStatsReply) part).getFlags().isEmpty())
                    .containsExactly(parts.get(parts.size() - 1));
        }
        assertThat(flowParts.stream()
                        .flatMap(part -> ((OFFlowStatsReply) part).getEntries().stream())
                        .map(OFFlowStatsEntry::getMatch)
                        .distinct())
                .hasSize(count);
    }

    @Test
    void modifiesInstructionsAndKeepsCookieAndCounters() {
        fixture.install(
                createForwardingEntry(1, 2).createBuilder().setCookie(U64.of(9)).build());
        fixture.forwardFrame(1, UDP_FRAME);

        fixture.install(FACTORY.buildFlowModify()
                .setInstructions(List.of(applyActions(outputTo(3))))
                .build());

        assertThat(fixture.forwardFrame(1, UDP_FRAME)).containsExactly("3:" + UDP_FRAME);
        assertThat(first.request(requestAllEntries(), OFFlowStatsReply.class).getEntries())
                .extracting(OFFlowStatsEntry::getCookie, OFFlowStatsEntry::getPacketCount)
                .containsExactly(tuple(U64.of(9), U64.of(2)));
    }

    @Test
    void deletesByCookieAndReportsTheRemoval() {
        fixture.install(
                createForwardingEntry(1, 2)
                        .createBuilder()
                        .setCookie(U64.of(9))
                        .setFlags(Set.of(OFFlowModFlags.SEND_FLOW_REM))
                        .build(),
                createForwardingEntry(3, 2));

        List<OFMessage> messages = first.send(FACTORY.buildFlowDelete()
                .setTableId(TableId.ALL)
                .setCookie(U64.of(9))
                .setCookieMask(U64.NO_MASK)
                .build());

        assertThat(messages).extracting(OFMessage::getType).containsExactly(OFType.FLOW_REMOVED);
        assertThat(fixture.forwardFrame(1, UDP_FRAME)).containsExactly("NO_RULE");
        assertThat(fixture.forwardFrame(3, UDP_FRAME)).containsExactly("2:" + UDP_FRAME);
    }

    static Stream<Arguments> listInvalidRequests() {
        Match labelWithoutEthType =
                FACTORY.buildMatch().setExact(MatchField.MPLS_LABEL, U32.of(1)).build();
        Match unsupported =
                FACTORY.buildMatch().setExact(MatchField.TUNNEL_ID, U64.of(1)).build();
        Match port = matchPort(1);
        return Stream.of(
                Arguments.of(buildEntry(0, 1, labelWithoutEthType).build(), "BAD_PREREQ"),
                Arguments.of(buildEntry(0, 1, unsupported).build(), "BAD_FIELD"),
                Arguments.of(buildEntry(0, 1, matchLabel(1 << 20)).build(), "BAD_VALUE"),
                Arguments.of(buildEntry(99, 1, port).build(), "BAD_TABLE_ID"),
                Arguments.of(buildEntry(0, 1, port).setHardTimeout(1).build(), "BAD_TIMEOUT"),
                Arguments.of(
                        buildEntry(0, 1, FACTORY.matchWildcardAll())
                                .setFlags(Set.of(OFFlowModFlags.CHECK_OVERLAP))
                                .build(),
                        "OVERLAP"),
                Arguments.of(
                        buildEntry(0, 1, port, FACTORY.instructions().gotoTable(TableId.ZERO))
                                .build(),
                        "BAD_TABLE_ID"),
                Arguments.of(
                        buildEntry(0, 1, port, FACTORY.instructions().meter(6)).build(), "UNKNOWN_METER"),
                Arguments.of(
                        buildEntry(0, 1, port, applyActions(FACTORY.actions().group(OFGroup.of(1))))
                                .build(),
                        "BAD_OUT_GROUP"),
                Arguments.of(
                        buildEntry(0, 1, port, applyActions(setLabel(1 << 20))).build(), "BAD_SET_ARGUMENT"),
                Arguments.of(createForwardingEntry(1, OFPort.ANY.getPortNumber()), "BAD_OUT_PORT"),
                Arguments.of(createPacketMeter(OFMeterModCommand.ADD, 5, 1, 1), "METER_EXISTS"),
                Arguments.of(createPacketMeter(OFMeterModCommand.MODIFY, 5, 0, 1), "BAD_RATE"),
                Arguments.of(
                        FACTORY.buildPacketOut()
                                .setBufferId(OFBufferId.NO_BUFFER)
                                .setInPort(OFPort.CONTROLLER)
                                .build(),
                        "BAD_PACKET"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("listInvalidRequests")
    void rejectsAnInvalidRequestAndChangesNothing(OFMessage request, String code) {
        fixture.install(createForwardingEntry(1, 2), createPacketMeter(OFMeterModCommand.ADD, 5, 1, 1));

        assertThat(first.request(request, OFErrorMsg.class).toString()).contains("code=" + code);
        assertThat(fixture.forwardFrame(1, UDP_FRAME)).containsExactly("2:" + UDP_FRAME);
    }

    @Test
    void rejectsAGroupCycle() {
        OFBucket.Builder bucket = FACTORY.buildBucket().setWatchGroup(OFGroup.ANY);
        fixture.install(FACTORY.buildGroupAdd()
                .setGroupType(OFGroupType.ALL)
                .setGroup(OFGroup.of(1))
                .build());
        OFGroupMod cycle = FACTORY.buildGroupModify()
                .setGroupType(OFGroupType.ALL)
                .setGroup(OFGroup.of(1))
                .setBuckets(List.of(bucket.setActions(List.of(FACTORY.actions().group(OFGroup.of(1))))
                        .build()))
                .build();

        assertThat(first.request(cycle, OFGroupModFailedErrorMsg.class).getCode())
                .isEqualTo(OFGroupModFailedCode.LOOP);
    }

    @ParameterizedTest
    @ValueSource(strings = {"04ee000800000009", "040e000800000009", "0102000800000009", "0100000800000009"})
    void answersAMalformedMessageWithAnError(String hex) {
        assertThat(first.sendBytes(parseHex(hex)))
                .extracting(OFMessage::getType, OFMessage::getXid)
                .containsExactly(tuple(OFType.ERROR, 9L));
    }

    @Test
    void acceptsOrRejectsEveryTruncationAndMutationOfARequest() {
        fixture.install(createPacketMeter(OFMeterModCommand.ADD, 5, 1, 1));
        List<OFMessage> requests = List.of(
                buildEntry(
                                0,
                                1,
                                matchLabel(20),
                                FACTORY.instructions().meter(5),
                                applyActions(setLabel(21), outputTo(2)),
                                FACTORY.instructions().writeMetadata(U64.of(1), U64.NO_MASK),
                                FACTORY.instructions().gotoTable(TableId.of(1)))
                        .build(),
                createPacketMeter(OFMeterModCommand.MODIFY, 5, 2, 2),
                FACTORY.buildPacketOut()
                        .setBufferId(OFBufferId.NO_BUFFER)
                        .setInPort(OFPort.CONTROLLER)
                        .setActions(List.of(outputTo(2)))
                        .setData(parseHex(UDP_FRAME))
                        .build(),
                FACTORY.buildFlowStatsRequest()
                        .setTableId(TableId.ALL)
                        .setMatch(matchLabel(20))
                        .build(),
                FACTORY.buildMeterStatsRequest().setMeterId(5).build());
        List<byte[]> replies = new ArrayList<>();
        ControllerSession session = fixture.device.connect(replies::add);
        replies.clear();

        for (OFMessage request : requests) {
            byte[] valid = Messages.encode(request);
            for (int offset = Messages.HEADER_LENGTH; offset < valid.length; offset++) {
                fixture.device.receiveMessage(session, Arrays.copyOf(valid, offset), 0);
                for (int value : new int[] {0, 1, 4, 8, 24, 0x7F, 0xFF}) {
                    byte[] mutated = valid.clone();
                    mutated[offset] = (byte) value;
                    fixture.device.receiveMessage(session, mutated, 0);
                }
            }
        }

        assertThat(replies)
                .extracting(Messages::getType)
                .containsOnly((int) OFTypeSerializerVer13.ERROR_VAL, Messages.MULTIPART_REPLY);
    }

    @Test
    void replacesButDoesNotAddEntriesInAFullTable() {
        SwitchFixture limited = new SwitchFixture(new SwitchLimits(1, UNLIMITED, UNLIMITED));

        limited.install(createForwardingEntry(1, 2), createForwardingEntry(1, 3));

        assertThat(limited.controller
                        .request(createForwardingEntry(2, 3), OFFlowModFailedErrorMsg.class)
                        .getCode())
                .isEqualTo(OFFlowModFailedCode.TABLE_FULL);
    }

    @Test
    void delaysABarrierButNotAnEchoBehindRateLimitedChanges() {
        SwitchFixture limited = new SwitchFixture(new SwitchLimits(UNLIMITED, UNLIMITED, 10));
        limited.install(
                createForwardingEntry(1, 2),
                createForwardingEntry(1, 3),
                createForwardingEntry(1, 4),
                FACTORY.barrierRequest());
        limited.controller.request(FACTORY.echoRequest(new byte[0]), OFEchoReply.class);

        limited.device.advanceTime(199_000_000);
        assertThat(limited.controller.takeMessages()).isEmpty();
        assertThat(limited.device.getNextDeadlineNs()).isEqualTo(200_000_000);

        limited.device.advanceTime(200_000_000);
        assertThat(limited.controller.takeMessages())
                .extracting(OFMessage::getType)
                .containsExactly(OFType.BARRIER_REPLY);
    }

    @Test
    void reportsCountersAsOfTheLastRefresh() {
        SwitchFixture hardware = new SwitchFixture(new SwitchLimits(UNLIMITED, UNLIMITED, UNLIMITED, 1_000));
        hardware.install(
                createPacketMeter(OFMeterModCommand.ADD, 1, 1_000, 1_000),
                buildEntry(0, 1, matchPort(1), FACTORY.instructions().meter(1), applyActions(outputTo(2)))
                        .build());
        TreeSet<Long> reportedCounts = new TreeSet<>();

        for (; hardware.nowNs <= 3_000_000_000L; hardware.nowNs += 100_000_000) {
            hardware.forwardFrame(1, UDP_FRAME);
            U64 entryCount = hardware.controller
                    .request(requestAllEntries(), OFFlowStatsReply.class)
                    .getEntries()
                    .get(0)
                    .getPacketCount();
            U64 meterCount = hardware.controller
                    .request(FACTORY.buildMeterStatsRequest().setMeterId(1).build(), OFMeterStatsReply.class)
                    .getEntries()
                    .get(0)
                    .getPacketInCount();
            assertThat(meterCount).isEqualTo(entryCount);
            reportedCounts.add(entryCount.getValue());
        }

        long lastCount = reportedCounts.last();
        assertThat(reportedCounts).containsExactly(0L, lastCount - 20, lastCount - 10, lastCount);
    }

    private static OFMessage requestMaster(long generationId) {
        return FACTORY.buildRoleRequest()
                .setRole(OFControllerRole.ROLE_MASTER)
                .setGenerationId(U64.of(generationId))
                .build();
    }

    private static OFMessage requestAllEntries() {
        return FACTORY.buildFlowStatsRequest()
                .setTableId(TableId.ALL)
                .setOutGroup(OFGroup.ANY)
                .build();
    }
}
