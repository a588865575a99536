package io.bulkhead.softswitch.pipeline;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFGroupMod;
import org.projectfloodlight.openflow.protocol.OFGroupModCommand;
import org.projectfloodlight.openflow.protocol.OFGroupModFailedCode;
import org.projectfloodlight.openflow.types.OFGroup;

/** The groups of one switch. Groups may be chained, but never in a cycle. */
public final class GroupTable {
    private final Int2ObjectOpenHashMap<Group> groups = new Int2ObjectOpenHashMap<>();

    GroupTable() {}

    /** Returns the group {@code id} if it exists, or every group for OFPG_ALL. */
    public List<Group> selectGroups(OFGroup id) {
        if (id.equals(OFGroup.ALL)) {
            return List.copyOf(groups.values());
        }
        Group group = findGroup(id.getGroupNumber());
        return group == null ? List.of() : List.of(group);
    }

    @Nullable
    Group findGroup(int groupId) {
        return groups.get(groupId);
    }

    /** Executes an ADD or a MODIFY. */
    void put(OFGroupMod groupMod, long nowNs) throws OpenFlowException {
        int groupId = groupMod.getGroup().getGroupNumber();
        if (Integer.compareUnsigned(groupId, OFGroup.MAX.getGroupNumber()) > 0) {
            throw new OpenFlowException(OFGroupModFailedCode.INVALID_GROUP);
        }
        boolean isAdd = groupMod.getCommand() == OFGroupModCommand.ADD;
        if (groups.containsKey(groupId) == isAdd) {
            throw new OpenFlowException(isAdd ? OFGroupModFailedCode.GROUP_EXISTS : OFGroupModFailedCode.UNKNOWN_GROUP);
        }
        Group group = new Group(groupMod, this, nowNs);
        if (canReach(group, groupId)) {
            throw new OpenFlowException(OFGroupModFailedCode.LOOP);
        }
        groups.put(groupId, group);
    }

    private boolean canReach(Group group, int targetId) {
        for (Group.Bucket bucket : group.buckets) {
            for (long action : bucket.actions) {
                Group next = Actions.getOpcode(action) == Actions.GROUP ? findGroup((int) action) : null;
                if (next != null && (next.getId() == targetId || canReach(next, targetId))) {
                    return true;
                }
            }
        }
        return false;
    }

    int countReferringGroups(Group group) {
        return (int)
                groups.values().stream().filter(other -> other.refersTo(group)).count();
    }

    /** Returns the groups that it removed. */
    List<Group> remove(OFGroup id) throws OpenFlowException {
        List<Group> selected = selectGroups(id);
        if (!id.equals(OFGroup.ALL) && selected.stream().anyMatch(group -> countReferringGroups(group) > 0)) {
            throw new OpenFlowException(OFGroupModFailedCode.CHAINED_GROUP);
        }
        selected.forEach(group -> groups.remove(group.getId()));
        return selected;
    }
}
