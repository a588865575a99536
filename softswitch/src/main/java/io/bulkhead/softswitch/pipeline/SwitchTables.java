package io.bulkhead.softswitch.pipeline;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFBadRequestCode;
import org.projectfloodlight.openflow.protocol.OFFlowModFailedCode;
import org.projectfloodlight.openflow.protocol.OFFlowRemovedReason;
import org.projectfloodlight.openflow.protocol.OFGroupMod;
import org.projectfloodlight.openflow.protocol.OFGroupModCommand;
import org.projectfloodlight.openflow.protocol.OFMeterModFailedCode;

/** The flow, group and meter tables of one switch, and the messages that change them. */
public final class SwitchTables {
    public static final int TABLE_COUNT = 16;

    /** Learns of each changed flow entry. */
    public interface Listener {
        /** {@code replaced} is the earlier entry with the same match and priority, if there was one. */
        default void onEntryPut(FlowEntry entry, @Nullable FlowEntry replaced) {}

        void onEntryRemoved(FlowEntry entry, OFFlowRemovedReason reason, long nowNs);
    }

    private static final int ALL_TABLES = 0xFF;

    // The commands of a meter-mod.
    private static final int ADD_METER = 0;
    private static final int MODIFY_METER = 1;
    private static final int DELETE_METER = 2;

    // The layout of a request for flow or aggregate statistics.
    private static final int REQUEST_TABLE_OFFSET = 16;
    private static final int REQUEST_OUT_PORT_OFFSET = 20;
    private static final int REQUEST_OUT_GROUP_OFFSET = 24;
    private static final int REQUEST_COOKIE_OFFSET = 32;
    private static final int REQUEST_COOKIE_MASK_OFFSET = 40;
    private static final int REQUEST_MATCH_OFFSET = 48;

    /** The tables from 0 to the last that has ever had an entry. */
    private FlowTable[] usedTables = {};

    private final FlowTable[] flowTables = new FlowTable[TABLE_COUNT];
    private final GroupTable groups = new GroupTable();
    private final MeterTable meters;
    private final int maxEntryCount;
    private final int[] maxEntryCountsByTable = new int[TABLE_COUNT];
    private final Listener listener;
    private int entryCount;
    private long version;
    private boolean restartsMeterCounters;

    /** {@code maxEntryCount} limits the entries of all flow tables together. */
    public SwitchTables(int maxEntryCount, int maxMeterCount, Listener listener) {
        meters = new MeterTable(maxMeterCount);
        this.maxEntryCount = maxEntryCount;
        this.listener = listener;
        Arrays.fill(maxEntryCountsByTable, maxEntryCount);
        Arrays.setAll(flowTables, FlowTable::new);
    }

    /** Imitates Open vSwitch, which restarts a meter's counters at each modification. */
    public void enableMeterCounterRestarts() {
        restartsMeterCounters = true;
    }

    public FlowTable getFlowTable(int tableId) {
        return flowTables[tableId];
    }

    /** Returns a number that increases with each change of a flow entry. */
    long getVersion() {
        return version;
    }

    public GroupTable getGroups() {
        return groups;
    }

    public MeterTable getMeters() {
        return meters;
    }

    public int getEntryCount() {
        return entryCount;
    }

    public int getMaxEntryCount(int tableId) {
        return maxEntryCountsByTable[tableId];
    }

    /** Limits one table further. Entries beyond the new limit stay. */
    public void setMaxEntryCount(int tableId, int count) {
        maxEntryCountsByTable[tableId] = Math.min(count, maxEntryCount);
    }

    /** Executes a flow-mod, group-mod or meter-mod in wire format, which an entry may retain. */
    public void applyChange(byte[] change, long nowNs) throws OpenFlowException {
        switch (Messages.getType(change)) {
            case Messages.FLOW_MOD -> applyFlowMod(new FlowMod(change), nowNs);
            case Messages.GROUP_MOD -> applyGroupMod((OFGroupMod) Messages.decodeRequest(change), nowNs);
            case Messages.METER_MOD -> applyMeterMod(change, nowNs);
            default -> throw new OpenFlowException(OFBadRequestCode.BAD_TYPE);
        }
    }

    /** Returns the entries that a request for flow or aggregate statistics selects. */
    public List<FlowEntry> selectEntries(byte[] request) throws OpenFlowException {
        FlowMatch match = new FlowMatch(request, REQUEST_MATCH_OFFSET);
        EntryFilter filter = new EntryFilter(
                Bytes.readLong(request, REQUEST_COOKIE_OFFSET),
                Bytes.readLong(request, REQUEST_COOKIE_MASK_OFFSET),
                Bytes.readInt(request, REQUEST_OUT_PORT_OFFSET),
                Bytes.readInt(request, REQUEST_OUT_GROUP_OFFSET));
        List<FlowEntry> selected = new ArrayList<>();
        for (FlowTable table :
                selectTables(Bytes.readU8(request, REQUEST_TABLE_OFFSET), OFBadRequestCode.BAD_TABLE_ID)) {
            table.forEachCovered(match, selected::add);
        }
        selected.removeIf(entry -> !filter.accepts(entry));
        return selected;
    }

    /** Returns the number of flow entries and groups that forward to {@code group}. */
    public int countReferences(Group group) {
        long action = Actions.encodeGroup(group.getId());
        return findEntries(entry -> entry.hasAction(action)).size() + groups.countReferringGroups(group);
    }

    private List<FlowTable> selectTables(int tableId, Enum<?> errorCode) throws OpenFlowException {
        if (tableId == ALL_TABLES) {
            return Arrays.asList(usedTables);
        }
        if (tableId >= TABLE_COUNT) {
            throw new OpenFlowException(errorCode);
        }
        return List.of(flowTables[tableId]);
    }

    private List<FlowEntry> findEntries(Predicate<FlowEntry> condition) {
        List<FlowEntry> entries = new ArrayList<>();
        for (FlowTable table : usedTables) {
            table.forEachEntry(entries::add);
        }
        entries.removeIf(condition.negate());
        return entries;
    }

    private void applyFlowMod(FlowMod flowMod, long nowNs) throws OpenFlowException {
        switch (flowMod.getCommand()) {
            case FlowMod.ADD -> addEntry(flowMod, nowNs);
            case FlowMod.MODIFY, FlowMod.MODIFY_STRICT -> modifyEntries(flowMod, nowNs);
            case FlowMod.DELETE, FlowMod.DELETE_STRICT -> {
                for (FlowEntry entry : selectTargets(flowMod)) {
                    removeEntry(entry, OFFlowRemovedReason.DELETE, nowNs);
                }
            }
            default -> throw new OpenFlowException(OFFlowModFailedCode.BAD_COMMAND);
        }
    }

    private List<FlowEntry> selectTargets(FlowMod flowMod) throws OpenFlowException {
        boolean isStrict =
                flowMod.getCommand() == FlowMod.MODIFY_STRICT || flowMod.getCommand() == FlowMod.DELETE_STRICT;
        List<FlowEntry> targets = new ArrayList<>(2);
        for (FlowTable table : selectTables(flowMod.getTableId(), OFFlowModFailedCode.BAD_TABLE_ID)) {
            if (!isStrict) {
                table.forEachCovered(flowMod.match, targets::add);
                continue;
            }
            FlowEntry entry = table.findExact(flowMod.match, flowMod.getPriority());
            if (entry != null) {
                targets.add(entry);
            }
        }
        EntryFilter filter = flowMod.createFilter();
        targets.removeIf(entry -> !filter.accepts(entry));
        return targets;
    }

    private FlowEntry compileEntry(FlowMod flowMod, long nowNs) throws OpenFlowException {
        if (flowMod.getTableId() >= TABLE_COUNT) {
            throw new OpenFlowException(OFFlowModFailedCode.BAD_TABLE_ID);
        }
        if (flowMod.hasBuffer()) {
            throw new OpenFlowException(OFBadRequestCode.BUFFER_UNKNOWN);
        }
        return new FlowEntry(flowMod, this, nowNs);
    }

    private void addEntry(FlowMod flowMod, long nowNs) throws OpenFlowException {
        if (flowMod.hasTimeout()) {
            throw new OpenFlowException(OFFlowModFailedCode.BAD_TIMEOUT);
        }
        FlowEntry entry = compileEntry(flowMod, nowNs);
        FlowTable table = flowTables[entry.getTableId()];
        if (flowMod.hasFlag(FlowMod.CHECK_OVERLAP) && table.hasOverlap(flowMod.match, entry.priority)) {
            throw new OpenFlowException(OFFlowModFailedCode.OVERLAP);
        }
        FlowEntry replaced = table.findExact(flowMod.match, entry.priority);
        if (replaced == null
                && (entryCount >= maxEntryCount || table.getEntryCount() >= getMaxEntryCount(table.getId()))) {
            throw new OpenFlowException(OFFlowModFailedCode.TABLE_FULL);
        }
        if (replaced == null) {
            table.invalidateOverlapping(flowMod.match, entry.priority, ++version);
        }
        putEntry(entry, replaced, flowMod);
    }

    /** Changes only the instructions; the cookie, flags and duration of each entry stay. */
    private void modifyEntries(FlowMod flowMod, long nowNs) throws OpenFlowException {
        // Compiling the request validates its instructions even if it selects no entry.
        compileEntry(flowMod, nowNs);
        for (FlowEntry target : selectTargets(flowMod)) {
            putEntry(
                    compileEntry(target.parseDefinition().replaceInstructions(flowMod), target.createdNs),
                    target,
                    flowMod);
        }
    }

    private void putEntry(FlowEntry entry, @Nullable FlowEntry replaced, FlowMod cause) {
        if (entry.getTableId() >= usedTables.length) {
            usedTables = Arrays.copyOf(flowTables, entry.getTableId() + 1);
        }
        // Adding first keeps the tuple alive when its only entry is replaced.
        flowTables[entry.getTableId()].add(entry);
        entryCount++;
        if (entry.meter != null) {
            entry.meter.entryCount++;
        }
        if (replaced != null) {
            detachEntry(replaced);
            if (!cause.hasFlag(FlowMod.RESET_COUNTS)) {
                entry.packetCount = replaced.packetCount;
                entry.byteCount = replaced.byteCount;
            }
        }
        listener.onEntryPut(entry, replaced);
    }

    private void detachEntry(FlowEntry entry) {
        flowTables[entry.getTableId()].remove(entry);
        entry.changeVersion = ++version;
        entryCount--;
        if (entry.meter != null) {
            entry.meter.entryCount--;
        }
    }

    private void removeEntry(FlowEntry entry, OFFlowRemovedReason reason, long nowNs) {
        detachEntry(entry);
        listener.onEntryRemoved(entry, reason, nowNs);
    }

    private void applyGroupMod(OFGroupMod groupMod, long nowNs) throws OpenFlowException {
        if (groupMod.getCommand() != OFGroupModCommand.DELETE) {
            groups.put(groupMod, nowNs);
            return;
        }
        for (Group group : groups.remove(groupMod.getGroup())) {
            long action = Actions.encodeGroup(group.getId());
            for (FlowEntry entry : findEntries(candidate -> candidate.hasAction(action))) {
                removeEntry(entry, OFFlowRemovedReason.GROUP_DELETE, nowNs);
            }
        }
    }

    private void applyMeterMod(byte[] meterMod, long nowNs) throws OpenFlowException {
        Bytes.checkLength(meterMod, Meter.BAND_OFFSET);
        long meterId = Bytes.readU32(meterMod, Meter.ID_OFFSET);
        switch (Bytes.readU16(meterMod, Meter.COMMAND_OFFSET)) {
            case ADD_METER -> meters.add(meterId, meterMod, nowNs);
            case MODIFY_METER -> {
                Meter meter = meters.getMeter(meterId);
                meter.configure(meterMod, nowNs);
                if (restartsMeterCounters) {
                    meter.restartCounters();
                }
            }
            case DELETE_METER -> {
                for (Meter meter : meters.selectMeters(meterId)) {
                    removeMeter(meter, nowNs);
                }
            }
            default -> throw new OpenFlowException(OFMeterModFailedCode.BAD_COMMAND);
        }
    }

    private void removeMeter(Meter meter, long nowNs) {
        meters.remove(meter);
        if (meter.entryCount > 0) {
            for (FlowEntry entry : findEntries(candidate -> candidate.meter == meter)) {
                removeEntry(entry, OFFlowRemovedReason.DELETE, nowNs);
            }
        }
    }
}
