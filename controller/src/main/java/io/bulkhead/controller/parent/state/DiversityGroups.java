package io.bulkhead.controller.parent.state;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The diversity groups that have members. */
public final class DiversityGroups {

    private final Map<String, DiversityGroup> groupsByName = new HashMap<>();

    /** Moves {@code flow} to the group that its request names, or to none. Returns whether it joined a group. */
    boolean updateMembership(Flow flow) {
        String name = flow.isDeleteRequested() || flow.isInvalid() || flow.getInherited() != null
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
