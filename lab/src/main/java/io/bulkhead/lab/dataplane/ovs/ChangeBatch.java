package io.bulkhead.lab.dataplane.ovs;

import io.bulkhead.lab.dataplane.replay.TableChange;
import io.bulkhead.softswitch.pipeline.Messages;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.projectfloodlight.openflow.protocol.OFFlowAdd;
import org.projectfloodlight.openflow.protocol.OFFlowMod;
import org.projectfloodlight.openflow.protocol.match.Match;
import org.projectfloodlight.openflow.types.TableId;

/**
 * Table changes that were read together, so that their order across switches is unknown. They get one timestamp, and
 * the order in which a replay shows no state that the tables may never have had: additions, ingress entries, deletions.
 */
final class ChangeBatch {
    private record EntryKey(int switchIndex, TableId table, int priority, Match match) {}

    private record Change(int switchIndex, OFFlowMod message) {}

    private final List<Integer> restartedSwitches = new ArrayList<>();
    private final List<Change> additions = new ArrayList<>();
    private final List<Change> ingressChanges = new ArrayList<>();
    private final Map<EntryKey, Change> deletions = new LinkedHashMap<>();

    void addChange(int switchIndex, OFFlowMod message) {
        Change change = new Change(switchIndex, message);
        EntryKey key = new EntryKey(switchIndex, message.getTableId(), message.getPriority(), message.getMatch());
        if (message.getCookie().getValue() > 0) {
            ingressChanges.add(change);
        } else if (message instanceof OFFlowAdd) {
            deletions.remove(key);
            additions.add(change);
        } else {
            deletions.put(key, change);
        }
    }

    void addRestart(int switchIndex) {
        restartedSwitches.add(switchIndex);
        List.of(additions, ingressChanges, deletions.values())
                .forEach(changes -> changes.removeIf(change -> change.switchIndex() == switchIndex));
    }

    List<TableChange> toTableChanges(long timeNs) {
        List<TableChange> result = new ArrayList<>();
        restartedSwitches.forEach(switchIndex -> result.add(new TableChange(timeNs, switchIndex, new byte[0])));
        List.of(additions, ingressChanges, deletions.values())
                .forEach(changes -> changes.forEach(change ->
                        result.add(new TableChange(timeNs, change.switchIndex(), Messages.encode(change.message())))));
        return result;
    }
}
