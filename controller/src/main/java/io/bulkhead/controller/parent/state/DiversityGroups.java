package io.bulkhead.controller.parent.state;

import io.bulkhead.model.InvalidFieldException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The diversity groups that have members, and the changes after which a member can be tried again. */
public final class DiversityGroups {
    private final FlowTable flows;
    private final Map<String, DiversityGroup> groupsByName = new HashMap<>();

    DiversityGroups(FlowTable flows) {
        this.flows = flows;
    }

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
    public boolean updateMembership(Flow flow) {
        String name = flow.isDeleteRequested() || flow.getInherited() != null
                ? ""
                : flow.getSpec().getDiversityGroup();
        DiversityGroup previous = flow.getGroup();
        if (name.equals(previous == null ? "" : previous.name)) {
            return false;
        }
        if (previous != null) {
            flow.setGroup(null);
            previous.members.remove(flow);
            if (previous.members.isEmpty()) {
                groupsByName.remove(previous.name);
            }
            retryMembers(previous);
        }
        if (name.isEmpty()) {
            return false;
        }
        DiversityGroup group = groupsByName.computeIfAbsent(name, DiversityGroup::new);
        flow.setGroup(group);
        group.members.add(flow);
        return true;
    }

    public @Nullable DiversityGroup findGroup(String name) {
        return groupsByName.get(name);
    }

    /** Must be called after every change of a member's paths. */
    public void checkPaths(DiversityGroup group) {
        if (group.detectReleasedPath()) {
            retryMembers(group);
        }
    }

    /** A search in progress starts again, because it avoids paths that no longer exist. A backoff stays in force. */
    private void retryMembers(DiversityGroup group) {
        for (Flow member : group.members) {
            boolean isBackingOff = member.getRetry() != null && member.getRetry().shortage == null;
            boolean isInstalling =
                    member.getUpdate() != null && !member.getUpdate().newPaths.isEmpty();
            if (!member.isCompliant() && !isBackingOff && !isInstalling) {
                flows.invalidate(member);
            }
        }
    }
}
