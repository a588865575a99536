package io.bulkhead.controller.parent.state;

import io.bulkhead.model.InvalidFieldException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The diversity groups that have members. */
public final class DiversityGroups {

    private final Map<String, DiversityGroup> groupsByName = new HashMap<>();

    /** Rejects a put that would add a member to a full group. {@code flow} is the one that the put replaces. */
    public void checkMemberCount(String name, @Nullable Flow flow) {
        DiversityGroup group = groupsByName.get(name);
        if (group != null && group.members.size() >= DiversityGroup.MAX_MEMBER_COUNT && !group.members.contains(flow)) {
            throw new InvalidFieldException(
                    "diversity_group",
                    name,
                    "already has " + DiversityGroup.MAX_MEMBER_COUNT + " members, the maximum");
        }
    }

    /** Moves {@code flow} to the group that its request names, or to none. Returns whether it joined a group. */
    boolean updateMembership(Flow flow) {
        String name = flow.isDeleteRequested() || flow.getInherited() != null
                ? ""
                : flow.getSpec().getDiversityGroup();
        DiversityGroup previous = flow.getGroup();
        if (name.equals(previous == null ? "" : previous.name)) {
            return false;
        }
        if (previous != null) {
            flow.group = null;
            previous.members.remove(flow);
            if (previous.members.isEmpty()) {
                groupsByName.remove(previous.name);
            }
        }
        if (name.isEmpty()) {
            return false;
        }
        DiversityGroup group = groupsByName.computeIfAbsent(name, DiversityGroup::new);
        flow.group = group;
        group.members.add(flow);
        return true;
    }

    public @Nullable DiversityGroup findGroup(String name) {
        return groupsByName.get(name);
    }
}
