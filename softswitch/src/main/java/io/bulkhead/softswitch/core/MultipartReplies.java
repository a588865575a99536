package io.bulkhead.softswitch.core;

import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;

import io.bulkhead.softswitch.pipeline.Bytes;
import io.bulkhead.softswitch.pipeline.FlowEntry;
import io.bulkhead.softswitch.pipeline.FlowTable;
import io.bulkhead.softswitch.pipeline.Group;
import io.bulkhead.softswitch.pipeline.Messages;
import io.bulkhead.softswitch.pipeline.Meter;
import io.bulkhead.softswitch.pipeline.OpenFlowException;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.projectfloodlight.openflow.protocol.OFBadRequestCode;
import org.projectfloodlight.openflow.protocol.OFGroupStatsEntry;
import org.projectfloodlight.openflow.protocol.OFGroupStatsRequest;
import org.projectfloodlight.openflow.protocol.OFPortStatsRequest;
import org.projectfloodlight.openflow.protocol.OFStatsReply;
import org.projectfloodlight.openflow.protocol.OFStatsReplyFlags;
import org.projectfloodlight.openflow.protocol.OFStatsRequest;
import org.projectfloodlight.openflow.protocol.OFTableStatsEntry;
import org.projectfloodlight.openflow.protocol.Writeable;
import org.projectfloodlight.openflow.protocol.ver13.OFStatsReplyFlagsSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFStatsTypeSerializerVer13;
import org.projectfloodlight.openflow.types.OFGroup;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U64;

/** Answers one multipart request from a switch's state at {@code nowNs}. */
record MultipartReplies(long datapathId, List<Port> ports, SwitchTables tables, CounterCache counters, long nowNs) {
    private static final int TYPE_OFFSET = 8;
    private static final int HEADER_LENGTH = 16;

    /** A message has a 16-bit length. */
    private static final int MAX_BODY_LENGTH = 0xFFFF - HEADER_LENGTH;

    private static final int TABLE_FEATURES_LENGTH = 64;
    private static final int METADATA_MASKS_OFFSET = 40;
    private static final long DROP_BAND_TYPE = 1 << 1;
    private static final long ALL_METER_FLAGS = 0b1111;

    /** Flow entries and meters are numerous, so their replies are written without openflowj's objects. */
    void sendReplies(byte[] request, ControllerSession session) throws OpenFlowException {
        Bytes.checkLength(request, HEADER_LENGTH);
        counters.refreshIfDue(tables, nowNs);
        switch (Bytes.readU16(request, TYPE_OFFSET)) {
            case OFStatsTypeSerializerVer13.FLOW_VAL ->
                sendItems(
                        request,
                        session,
                        tables.selectEntries(request),
                        FlowEntry::getStatisticsLength,
                        (entry, part) -> counters.writeStatistics(entry, part, nowNs));
            case OFStatsTypeSerializerVer13.METER_VAL ->
                sendItems(
                        request,
                        session,
                        selectMeters(request),
                        meter -> Meter.STATISTICS_LENGTH,
                        (meter, part) -> counters.writeStatistics(meter, part, nowNs));
            case OFStatsTypeSerializerVer13.METER_CONFIG_VAL ->
                sendItems(request, session, selectMeters(request), meter -> Meter.CONFIG_LENGTH, Meter::writeConfig);
            case OFStatsTypeSerializerVer13.TABLE_FEATURES_VAL -> sendTableFeatures(request, session);
            default -> sendParts(request, session);
        }
    }

    /** Reports each table's size, and no properties. A request with a body would change the tables' features. */
    private void sendTableFeatures(byte[] request, ControllerSession session) throws OpenFlowException {
        if (request.length > HEADER_LENGTH) {
            throw new OpenFlowException(OFBadRequestCode.BAD_LEN);
        }
        List<Integer> tableIds =
                IntStream.range(0, SwitchTables.TABLE_COUNT).boxed().toList();
        sendItems(request, session, tableIds, tableId -> TABLE_FEATURES_LENGTH, (tableId, part) -> {
            int offset = part.position();
            part.putShort((short) TABLE_FEATURES_LENGTH).put(tableId.byteValue());
            part.position(offset + METADATA_MASKS_OFFSET).putLong(-1).putLong(-1);
            part.putInt(0).putInt(tables.getMaxEntryCount(tableId));
        });
    }

    private static <T> void sendItems(
            byte[] request,
            ControllerSession session,
            List<T> items,
            ToIntFunction<T> getLength,
            BiConsumer<T, ByteBuffer> writeItem) {
        List<List<T>> parts = divideItems(items, getLength);
        for (int index = 0; index < parts.size(); index++) {
            int length = HEADER_LENGTH;
            for (T item : parts.get(index)) {
                length += getLength.applyAsInt(item);
            }
            ByteBuffer part = Messages.startMessage(Messages.MULTIPART_REPLY, length, Messages.getXid(request));
            part.put(request, TYPE_OFFSET, Short.BYTES);
            part.putShort(index < parts.size() - 1 ? OFStatsReplyFlagsSerializerVer13.REPLY_MORE_VAL : 0)
                    .position(HEADER_LENGTH);
            parts.get(index).forEach(item -> writeItem.accept(item, part));
            session.sendEncoded(Messages.finishMessage(part));
        }
    }

    private void sendParts(byte[] encoded, ControllerSession session) throws OpenFlowException {
        OFStatsRequest<?> request = (OFStatsRequest<?>) Messages.decodeRequest(encoded);
        List<OFStatsReply.Builder> parts = buildParts(request, encoded);
        for (int index = 0; index < parts.size(); index++) {
            Set<OFStatsReplyFlags> flags = index < parts.size() - 1 ? Set.of(OFStatsReplyFlags.REPLY_MORE) : Set.of();
            session.send(
                    parts.get(index).setXid(request.getXid()).setFlags(flags).build());
        }
    }

    private List<OFStatsReply.Builder> buildParts(OFStatsRequest<?> request, byte[] encoded) throws OpenFlowException {
        return switch (request.getStatsType()) {
            case DESC -> List.of(describeSwitch());

            case AGGREGATE -> List.of(aggregateEntries(tables.selectEntries(encoded)));
            case TABLE -> List.of(FACTORY.buildTableStatsReply().setEntries(describeTables()));
            case PORT_DESC ->
                split(
                        ports.stream().map(port -> port.getDescription(datapathId)),
                        part -> FACTORY.buildPortDescStatsReply().setEntries(part));
            case PORT ->
                split(
                        selectPorts(((OFPortStatsRequest) request).getPortNo()).stream()
                                .map(port -> counters.getStatistics(port, nowNs)),
                        part -> FACTORY.buildPortStatsReply().setEntries(part));
            case GROUP -> describeGroupCounters(((OFGroupStatsRequest) request).getGroup());
            case GROUP_DESC ->
                split(
                        tables.getGroups().selectGroups(OFGroup.ALL).stream().map(Group::getDescription),
                        part -> FACTORY.buildGroupDescStatsReply().setEntries(part));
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

    private OFStatsReply.Builder describeMeterFeatures() {
        return FACTORY.buildMeterFeaturesStatsReply()
                .setFeatures(FACTORY.buildMeterFeatures()
                        .setMaxMeter(tables.getMeters().getMaxMeterId())
                        .setBandTypes(DROP_BAND_TYPE)
                        .setCapabilities(ALL_METER_FLAGS)
                        .setMaxBands((short) 1)
                        .build());
    }

    private static OFStatsReply.Builder aggregateEntries(List<FlowEntry> entries) {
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

    private List<OFStatsReply.Builder> describeGroupCounters(OFGroup groupId) {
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

    private List<Meter> selectMeters(byte[] request) throws OpenFlowException {
        Bytes.checkLength(request, HEADER_LENGTH + Long.BYTES);
        return tables.getMeters().selectMeters(Bytes.readU32(request, HEADER_LENGTH));
    }

    private static <T extends Writeable> List<OFStatsReply.Builder> split(
            Stream<T> items, Function<List<T>, OFStatsReply.Builder> buildPart) {
        ByteBuf buffer = Unpooled.buffer();
        ToIntFunction<T> measureLength = item -> {
            item.writeTo(buffer.clear());
            return buffer.readableBytes();
        };
        return divideItems(items.toList(), measureLength).stream()
                .map(buildPart)
                .toList();
    }

    /** Returns at least one part, even for no items. */
    private static <T> List<List<T>> divideItems(List<T> items, ToIntFunction<T> getLength) {
        List<List<T>> parts = new ArrayList<>();
        int startIndex = 0;
        int bodyLength = 0;
        for (int index = 0; index < items.size(); index++) {
            int length = getLength.applyAsInt(items.get(index));
            if (bodyLength + length > MAX_BODY_LENGTH) {
                parts.add(items.subList(startIndex, index));
                startIndex = index;
                bodyLength = 0;
            }
            bodyLength += length;
        }
        parts.add(items.subList(startIndex, items.size()));
        return parts;
    }
}
