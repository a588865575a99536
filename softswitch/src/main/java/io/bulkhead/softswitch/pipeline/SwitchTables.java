package io.bulkhead.softswitch.pipeline;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFBadRequestCode;
import org.projectfloodlight.openflow.protocol.OFFlowMod;
import org.projectfloodlight.openflow.protocol.OFFlowModCommand;
import org.projectfloodlight.openflow.protocol.OFFlowModFailedCode;
import org.projectfloodlight.openflow.protocol.OFFlowModFlags;
import org.projectfloodlight.openflow.protocol.OFFlowRemovedReason;
import org.projectfloodlight.openflow.protocol.OFGroupMod;
import org.projectfloodlight.openflow.protocol.OFGroupModCommand;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFMeterMod;
import org.projectfloodlight.openflow.protocol.match.Match;
import org.projectfloodlight.openflow.types.OFBufferId;
import org.projectfloodlight.openflow.types.OFGroup;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U64;

/** The flow, group and meter tables of one switch, and the messages that change them. */
public final class SwitchTables {
    public static final int TABLE_COUNT = 16;

    /** Learns of each changed flow entry. */
    public interface Listener {
        /** {@code replaced} is the earlier entry with the same match and priority, if there was one. */
        default void onEntryPut(FlowEntry entry, @Nullable FlowEntry replaced) {}

        void onEntryRemoved(FlowEntry entry, OFFlowRemovedReason reason, long nowNs);
    }

    /** The conditions other than the match by which a request selects entries. */
    public record Filter(U64 cookie, U64 cookieMask, OFPort outPort, OFGroup outGroup) {
        boolean accepts(FlowEntry entry) {
            return ((entry.cookie ^ cookie.getValue()) & cookieMask.getValue()) == 0
                    && (outPort.equals(OFPort.ANY) || entry.hasAction(Actions.encodeOutput(outPort.getPortNumber())))
                    && (outGroup.equals(OFGroup.ANY)
                            || entry.hasAction(Actions.encodeGroup(outGroup.getGroupNumber())));
        }
    }

    private final FlowTable[] flowTables = new FlowTable[TABLE_COUNT];
    private final GroupTable groups = new GroupTable();
    private final MeterTable meters;
    private final int maxEntryCount;
    private final Listener listener;
    private int entryCount;

    /** {@code maxEntryCount} limits the entries of all flow tables together. */
    public SwitchTables(int maxEntryCount, int maxMeterCount, Listener listener) {
        meters = new MeterTable(maxMeterCount);
        this.maxEntryCount = maxEntryCount;
        this.listener = listener;
        Arrays.setAll(flowTables, FlowTable::new);
    }

    public FlowTable getFlowTable(int tableId) {
        return flowTables[tableId];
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

    /** Executes a flow-mod, group-mod or meter-mod. {@code encoded} is its wire format, which an entry may retain. */
    public void applyChange(OFMessage change, byte[] encoded, long nowNs) throws OpenFlowException {
        switch (change.getType()) {
            case FLOW_MOD -> applyFlowMod((OFFlowMod) change, encoded, nowNs);
            case GROUP_MOD -> applyGroupMod((OFGroupMod) change, nowNs);
            case METER_MOD -> applyMeterMod((OFMeterMod) change, nowNs);
            default -> throw new OpenFlowException(OFBadRequestCode.BAD_TYPE);
        }
    }

    /** Returns the entries of {@code tableId}, or of all tables, that are at least as specific as {@code match}. */
    public List<FlowEntry> selectEntries(TableId tableId, Match match, Filter filter) throws OpenFlowException {
        FlowMatch compiled = new FlowMatch(match);
        List<FlowEntry> selected = new ArrayList<>();
        for (FlowTable table : selectTables(tableId, OFBadRequestCode.BAD_TABLE_ID)) {
            table.forEachCovered(compiled, selected::add);
        }
        selected.removeIf(entry -> !filter.accepts(entry));
        return selected;
    }

    /** Returns the number of flow entries and groups that forward to {@code group}. */
    public int countReferences(Group group) throws OpenFlowException {
        long action = Actions.encodeGroup(group.getId());
        return findEntries(entry -> entry.hasAction(action)).size() + groups.countReferringGroups(group);
    }

    private List<FlowTable> selectTables(TableId tableId, Enum<?> errorCode) throws OpenFlowException {
        if (tableId.equals(TableId.ALL)) {
            return Arrays.asList(flowTables);
        }
        if (tableId.getValue() >= TABLE_COUNT) {
            throw new OpenFlowException(errorCode);
        }
        return List.of(flowTables[tableId.getValue()]);
    }

    private List<FlowEntry> findEntries(Predicate<FlowEntry> condition) throws OpenFlowException {
        Filter all = new Filter(U64.ZERO, U64.ZERO, OFPort.ANY, OFGroup.ANY);
        return selectEntries(TableId.ALL, Messages.FACTORY.matchWildcardAll(), all).stream()
                .filter(condition)
                .toList();
    }

    private void applyFlowMod(OFFlowMod flowMod, byte[] encoded, long nowNs) throws OpenFlowException {
        OFFlowModCommand command = flowMod.getCommand();
        if (command == OFFlowModCommand.DELETE || command == OFFlowModCommand.DELETE_STRICT) {
            for (FlowEntry entry : selectTargets(flowMod, flowMod.getOutPort(), flowMod.getOutGroup())) {
                removeEntry(entry, OFFlowRemovedReason.DELETE, nowNs);
            }
            return;
        }
        if (flowMod.getTableId().getValue() >= TABLE_COUNT) {
            throw new OpenFlowException(OFFlowModFailedCode.BAD_TABLE_ID);
        }
        if (!flowMod.getBufferId().equals(OFBufferId.NO_BUFFER)) {
            throw new OpenFlowException(OFBadRequestCode.BUFFER_UNKNOWN);
        }
        if (command == OFFlowModCommand.ADD) {
            addEntry(flowMod, encoded, nowNs);
        } else {
            modifyEntries(flowMod, encoded, nowNs);
        }
    }

    private List<FlowEntry> selectTargets(OFFlowMod flowMod, OFPort outPort, OFGroup outGroup)
            throws OpenFlowException {
        OFFlowModCommand command = flowMod.getCommand();
        boolean isStrict = command == OFFlowModCommand.MODIFY_STRICT || command == OFFlowModCommand.DELETE_STRICT;
        FlowMatch match = new FlowMatch(flowMod.getMatch());
        List<FlowEntry> targets = new ArrayList<>(2);
        for (FlowTable table : selectTables(flowMod.getTableId(), OFFlowModFailedCode.BAD_TABLE_ID)) {
            if (!isStrict) {
                table.forEachCovered(match, targets::add);
                continue;
            }
            FlowEntry entry = table.findExact(match, flowMod.getPriority());
            if (entry != null) {
                targets.add(entry);
            }
        }
        Filter filter = new Filter(flowMod.getCookie(), flowMod.getCookieMask(), outPort, outGroup);
        targets.removeIf(entry -> !filter.accepts(entry));
        return targets;
    }

    private void addEntry(OFFlowMod flowMod, byte[] encoded, long nowNs) throws OpenFlowException {
        if (flowMod.getIdleTimeout() != 0 || flowMod.getHardTimeout() != 0) {
            throw new OpenFlowException(OFFlowModFailedCode.BAD_TIMEOUT);
        }
        FlowMatch match = new FlowMatch(flowMod.getMatch());
        FlowEntry entry = new FlowEntry(flowMod, encoded, match, this, nowNs);
        FlowTable table = flowTables[entry.getTableId()];
        if (flowMod.getFlags().contains(OFFlowModFlags.CHECK_OVERLAP) && table.hasOverlap(match, entry.priority)) {
            throw new OpenFlowException(OFFlowModFailedCode.OVERLAP);
        }
        FlowEntry replaced = table.findExact(match, entry.priority);
        if (replaced == null && entryCount >= maxEntryCount) {
            throw new OpenFlowException(OFFlowModFailedCode.TABLE_FULL);
        }
        putEntry(entry, replaced, flowMod);
    }

    /** Changes only the instructions; the cookie, flags and duration of each entry stay. */
    private void modifyEntries(OFFlowMod flowMod, byte[] encoded, long nowNs) throws OpenFlowException {
        // Compiling the request validates its instructions even if it selects no entry.
        FlowEntry request = new FlowEntry(flowMod, encoded, new FlowMatch(flowMod.getMatch()), this, nowNs);
        for (FlowEntry target : selectTargets(flowMod, OFPort.ANY, OFGroup.ANY)) {
            OFFlowMod definition = target.getDefinition()
                    .createBuilder()
                    .setInstructions(request.getDefinition().getInstructions())
                    .build();
            FlowMatch match = new FlowMatch(definition.getMatch());
            FlowEntry entry = new FlowEntry(definition, Messages.encode(definition), match, this, target.createdNs);
            putEntry(entry, target, flowMod);
        }
    }

    private void putEntry(FlowEntry entry, @Nullable FlowEntry replaced, OFFlowMod cause) {
        // Adding first keeps the tuple alive when its only entry is replaced.
        flowTables[entry.getTableId()].add(entry);
        entryCount++;
        if (entry.meter != null) {
            entry.meter.entryCount++;
        }
        if (replaced != null) {
            detachEntry(replaced);
            if (!cause.getFlags().contains(OFFlowModFlags.RESET_COUNTS)) {
                entry.packetCount = replaced.packetCount;
                entry.byteCount = replaced.byteCount;
            }
        }
        listener.onEntryPut(entry, replaced);
    }

    private void detachEntry(FlowEntry entry) {
        flowTables[entry.getTableId()].remove(entry);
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

    private void applyMeterMod(OFMeterMod meterMod, long nowNs) throws OpenFlowException {
        switch (meterMod.getCommand()) {
            case ADD -> meters.add(meterMod, nowNs);
            case MODIFY -> meters.getMeter(meterMod.getMeterId()).configure(meterMod, nowNs);
            case DELETE -> {
                for (Meter meter : meters.selectMeters(meterMod.getMeterId())) {
                    removeMeter(meter, nowNs);
                }
            }
        }
    }

    private void removeMeter(Meter meter, long nowNs) throws OpenFlowException {
        meters.remove(meter);
        if (meter.entryCount > 0) {
            for (FlowEntry entry : findEntries(candidate -> candidate.meter == meter)) {
                removeEntry(entry, OFFlowRemovedReason.DELETE, nowNs);
            }
        }
    }
}
