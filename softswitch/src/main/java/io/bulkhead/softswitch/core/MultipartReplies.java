package io.bulkhead.softswitch.core;

import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;

import io.bulkhead.softswitch.pipeline.FlowEntry;
import io.bulkhead.softswitch.pipeline.FlowTable;
import io.bulkhead.softswitch.pipeline.Group;
import io.bulkhead.softswitch.pipeline.Meter;
import io.bulkhead.softswitch.pipeline.MeterTable;
import io.bulkhead.softswitch.pipeline.OpenFlowException;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.projectfloodlight.openflow.protocol.OFAggregateStatsRequest;
import org.projectfloodlight.openflow.protocol.OFBadRequestCode;
import org.projectfloodlight.openflow.protocol.OFFlowMod;
import org.projectfloodlight.openflow.protocol.OFFlowStatsEntry;
import org.projectfloodlight.openflow.protocol.OFFlowStatsRequest;
import org.projectfloodlight.openflow.protocol.OFGroupStatsEntry;
import org.projectfloodlight.openflow.protocol.OFGroupStatsRequest;
import org.projectfloodlight.openflow.protocol.OFMeterConfigStatsRequest;
import org.projectfloodlight.openflow.protocol.OFMeterStatsRequest;
import org.projectfloodlight.openflow.protocol.OFPortStatsRequest;
import org.projectfloodlight.openflow.protocol.OFStatsReply;
import org.projectfloodlight.openflow.protocol.OFStatsReplyFlags;
import org.projectfloodlight.openflow.protocol.OFStatsRequest;
import org.projectfloodlight.openflow.protocol.OFTableStatsEntry;
import org.projectfloodlight.openflow.protocol.OFVersion;
import org.projectfloodlight.openflow.protocol.Writeable;
import org.projectfloodlight.openflow.protocol.ver13.OFStatsReplyFlagsSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFStatsTypeSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFTypeSerializerVer13;
import org.projectfloodlight.openflow.types.OFGroup;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U64;

/** Answers one multipart request from a switch's state at {@code nowNs}. */
record MultipartReplies(long datapathId, List<Port> ports, SwitchTables tables, long nowNs) {
    private static final int HEADER_LENGTH = 16;

    /** A message has a 16-bit length. */
    private static final int MAX_BODY_LENGTH = 0xFFFF - HEADER_LENGTH;

    private static final long DROP_BAND_TYPE = 1 << 1;
    private static final long ALL_METER_FLAGS = 0b1111;

    void sendReplies(OFStatsRequest<?> request, ControllerSession session) throws OpenFlowException {
        if (request instanceof OFMeterStatsRequest meterRequest) {
            sendMeterStatistics(meterRequest, session);
            return;
        }
        List<OFStatsReply.Builder> parts = buildParts(request);
        for (int index = 0; index < parts.size(); index++) {
            Set<OFStatsReplyFlags> flags = index < parts.size() - 1 ? Set.of(OFStatsReplyFlags.REPLY_MORE) : Set.of();
            session.send(
                    parts.get(index).setXid(request.getXid()).setFlags(flags).build());
        }
    }

    /** Controllers poll meters several times a second, so this reply is encoded without openflowj's objects. */
    private void sendMeterStatistics(OFMeterStatsRequest request, ControllerSession session) {
        List<Meter> meters = tables.getMeters().selectMeters(request.getMeterId());
        int index = 0;
        do {
            int count = Math.min(meters.size() - index, MAX_BODY_LENGTH / Meter.STATISTICS_LENGTH);
            ByteBuffer part = ByteBuffer.allocate(HEADER_LENGTH + count * Meter.STATISTICS_LENGTH);
            part.put((byte) OFVersion.OF_13.getWireVersion()).put(OFTypeSerializerVer13.STATS_REPLY_VAL);
            part.putShort((short) part.capacity()).putInt((int) request.getXid());
            part.putShort(OFStatsTypeSerializerVer13.METER_VAL);
            part.putShort(index + count < meters.size() ? OFStatsReplyFlagsSerializerVer13.REPLY_MORE_VAL : 0);
            part.position(HEADER_LENGTH);
            while (part.hasRemaining()) {
                meters.get(index++).writeStatistics(part, nowNs);
            }
            session.sendEncoded(part.array());
        } while (index < meters.size());
    }

    private List<OFStatsReply.Builder> buildParts(OFStatsRequest<?> request) throws OpenFlowException {
        return switch (request.getStatsType()) {
            case DESC -> List.of(describeSwitch());
            case FLOW -> describeEntries((OFFlowStatsRequest) request);
            case AGGREGATE -> List.of(aggregateEntries((OFAggregateStatsRequest) request));
            case TABLE -> List.of(FACTORY.buildTableStatsReply().setEntries(describeTables()));
            case PORT_DESC ->
                split(
                        ports.stream().map(port -> port.getDescription(datapathId)),
                        part -> FACTORY.buildPortDescStatsReply().setEntries(part));
            case PORT ->
                split(
                        selectPorts(((OFPortStatsRequest) request).getPortNo()).stream()
                                .map(Port::getStatistics),
                        part -> FACTORY.buildPortStatsReply().setEntries(part));
            case GROUP -> describeGroupCounters(((OFGroupStatsRequest) request).getGroup());
            case GROUP_DESC ->
                split(
                        tables.getGroups().selectGroups(OFGroup.ALL).stream().map(Group::getDescription),
                        part -> FACTORY.buildGroupDescStatsReply().setEntries(part));
            case METER_CONFIG ->
                split(
                        selectMeters(((OFMeterConfigStatsRequest) request).getMeterId())
                                .map(Meter::getConfig),
                        part -> FACTORY.buildMeterConfigStatsReply().setEntries(part));
            case METER_FEATURES -> List.of(describeMeterFeatures());
            default -> throw new OpenFlowException(OFBadRequestCode.BAD_STAT);
        };
    }

    private OFStatsReply.Builder describeSwitch() {
        return FACTORY.buildDescStatsReply()
                .setMfrDesc("Bulkhead")
                .setHwDesc("software switch")
                .setDpDesc(String.format("%016x", datapathId));
    }

    private static OFStatsReply.Builder describeMeterFeatures() {
        return FACTORY.buildMeterFeaturesStatsReply()
                .setFeatures(FACTORY.buildMeterFeatures()
                        .setMaxMeter(MeterTable.MAX_METER_ID)
                        .setBandTypes(DROP_BAND_TYPE)
                        .setCapabilities(ALL_METER_FLAGS)
                        .setMaxBands((short) 1)
                        .build());
    }

    private List<OFStatsReply.Builder> describeEntries(OFFlowStatsRequest request) throws OpenFlowException {
        SwitchTables.Filter filter = new SwitchTables.Filter(
                request.getCookie(), request.getCookieMask(), request.getOutPort(), request.getOutGroup());
        return split(
                tables.selectEntries(request.getTableId(), request.getMatch(), filter),
                FlowEntry::getEncodedLength,
                part -> FACTORY.buildFlowStatsReply()
                        .setEntries(part.stream().map(this::describeEntry).toList()));
    }

    private OFFlowStatsEntry describeEntry(FlowEntry entry) {
        OFFlowMod definition = entry.getDefinition();
        long durationNs = nowNs - entry.getCreatedNs();
        return FACTORY.buildFlowStatsEntry()
                .setTableId(definition.getTableId())
                .setPriority(definition.getPriority())
                .setCookie(definition.getCookie())
                .setFlags(definition.getFlags())
                .setMatch(definition.getMatch())
                .setInstructions(definition.getInstructions())
                .setDurationSec(durationNs / 1_000_000_000)
                .setDurationNsec(durationNs % 1_000_000_000)
                .setPacketCount(U64.of(entry.getPacketCount()))
                .setByteCount(U64.of(entry.getByteCount()))
                .build();
    }

    private OFStatsReply.Builder aggregateEntries(OFAggregateStatsRequest request) throws OpenFlowException {
        SwitchTables.Filter filter = new SwitchTables.Filter(
                request.getCookie(), request.getCookieMask(), request.getOutPort(), request.getOutGroup());
        List<FlowEntry> entries = tables.selectEntries(request.getTableId(), request.getMatch(), filter);
        return FACTORY.buildAggregateStatsReply()
                .setFlowCount(entries.size())
                .setPacketCount(U64.of(
                        entries.stream().mapToLong(FlowEntry::getPacketCount).sum()))
                .setByteCount(U64.of(
                        entries.stream().mapToLong(FlowEntry::getByteCount).sum()));
    }

    private List<OFTableStatsEntry> describeTables() {
        return IntStream.range(0, SwitchTables.TABLE_COUNT)
                .mapToObj(tables::getFlowTable)
                .map(MultipartReplies::describeTable)
                .toList();
    }

    private static OFTableStatsEntry describeTable(FlowTable table) {
        return FACTORY.buildTableStatsEntry()
                .setTableId(TableId.of(table.getId()))
                .setActiveCount(table.getEntryCount())
                .setLookupCount(U64.of(table.getLookupCount()))
                .setMatchedCount(U64.of(table.getMatchedCount()))
                .build();
    }

    private List<OFStatsReply.Builder> describeGroupCounters(OFGroup groupId) throws OpenFlowException {
        List<OFGroupStatsEntry> entries = new ArrayList<>();
        for (Group group : tables.getGroups().selectGroups(groupId)) {
            entries.add(group.getStatistics(tables.countReferences(group), nowNs));
        }
        return split(entries.stream(), part -> FACTORY.buildGroupStatsReply().setEntries(part));
    }

    private List<Port> selectPorts(OFPort number) throws OpenFlowException {
        if (number.equals(OFPort.ANY)) {
            return ports;
        }
        return List.of(ports.stream()
                .filter(port -> port.getNumber() == number.getPortNumber())
                .findFirst()
                .orElseThrow(() -> new OpenFlowException(OFBadRequestCode.BAD_PORT)));
    }

    private Stream<Meter> selectMeters(long meterId) {
        return tables.getMeters().selectMeters(meterId).stream();
    }

    private static <T extends Writeable> List<OFStatsReply.Builder> split(
            Stream<T> items, Function<List<T>, OFStatsReply.Builder> buildPart) {
        ByteBuf buffer = Unpooled.buffer();
        ToIntFunction<T> measureLength = item -> {
            item.writeTo(buffer.clear());
            return buffer.readableBytes();
        };
        return split(items.toList(), measureLength, buildPart);
    }

    /** Returns at least one part, even for no items. */
    private static <T> List<OFStatsReply.Builder> split(
            List<T> items, ToIntFunction<T> getLength, Function<List<T>, OFStatsReply.Builder> buildPart) {
        List<OFStatsReply.Builder> parts = new ArrayList<>();
        int startIndex = 0;
        int bodyLength = 0;
        for (int index = 0; index < items.size(); index++) {
            int length = getLength.applyAsInt(items.get(index));
            if (bodyLength + length > MAX_BODY_LENGTH) {
                parts.add(buildPart.apply(items.subList(startIndex, index)));
                startIndex = index;
                bodyLength = 0;
            }
            bodyLength += length;
        }
        parts.add(buildPart.apply(items.subList(startIndex, items.size())));
        return parts;
    }
}
