package io.bulkhead.model;

import io.bulkhead.model.match.MatchConflicts;
import io.bulkhead.model.match.MatchIndex;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.match.Selector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The stored flows as a sequence of unapplied changes would leave them, and the rules that relate a put to them. */
public final class FlowOverlay {
    /** The flows before the first change, without those whose delete is requested. The defaults have none. */
    public interface Base {
        default @Nullable FlowSpec findById(String id) {
            return null;
        }

        /** Returns an accepted flow that has some of the packets of {@code selector}, in either direction. */
        default @Nullable FlowSpec findOverlap(Selector selector, Predicate<FlowSpec> isAccepted) {
            return null;
        }

        /** See {@link io.bulkhead.model.match.MatchRules#getPortGroup}. */
        default String getPortGroup(String endpoint) {
            return endpoint;
        }

        default int countMembers(String group) {
            return 0;
        }

        /** Returns the diversity group that counts the flow {@code id}, or "". A request that is only stored is in none. */
        default String getGroup(String id) {
            return "";
        }
    }

    private final Base base;

    /** A deleted flow has the value null. */
    private final Map<String, @Nullable FlowSpec> changesById = new HashMap<>();

    private final MatchIndex<FlowSpec> changesByMatch = new MatchIndex<>();
    private final Map<String, Integer> memberCountDeltas = new HashMap<>();

    public FlowOverlay(Base base) {
        this.base = base;
    }

    /** Returns whether a put of {@code spec} modifies {@code stored}. Any other put adds a flow. */
    public static boolean hasSameMatches(@Nullable FlowSpec stored, FlowSpec spec) {
        return stored != null && PacketMatches.haveSameMatch(stored, spec);
    }

    public boolean hasChange(String id) {
        return changesById.containsKey(id);
    }

    public @Nullable FlowSpec findById(String id) {
        return hasChange(id) ? changesById.get(id) : base.findById(id);
    }

    /** Returns the error of a put of {@code spec} if another flow has some of its packets. */
    public @Nullable InvalidFieldException findMatchConflict(FlowSpec spec) {
        return findMatchConflict(spec, Set.of());
    }

    public @Nullable InvalidFieldException findMatchConflict(FlowSpec spec, Set<String> ignoredIds) {
        for (Selector selector : listSelectors(spec)) {
            FlowSpec other = findOverlap(selector, spec, ignoredIds);
            if (other != null) {
                return MatchConflicts.createError(spec, selector, other, "");
            }
        }
        return null;
    }

    /** Returns the IDs of all other flows that have some of the packets of {@code spec}. */
    public Set<String> listOverlappingIds(FlowSpec spec) {
        Set<String> ids = new LinkedHashSet<>();
        for (Selector selector : listSelectors(spec)) {
            for (FlowSpec other = findOverlap(selector, spec, ids);
                    other != null;
                    other = findOverlap(selector, spec, ids)) {
                ids.add(other.getId());
            }
        }
        return ids;
    }

    private @Nullable FlowSpec findOverlap(Selector selector, FlowSpec spec, Set<String> ignoredIds) {
        Predicate<FlowSpec> isOther = flow -> !flow.getId().equals(spec.getId()) && !ignoredIds.contains(flow.getId());
        FlowSpec changed = changesByMatch.findOwner(selector, isOther);
        return changed != null
                ? changed
                : base.findOverlap(selector, isOther.and(stored -> !hasChange(stored.getId())));
    }

    /** Returns the error of a put of {@code spec} if it would add a member to a full diversity group. */
    public @Nullable InvalidFieldException findGroupConflict(FlowSpec spec) {
        String group = spec.getDiversityGroup();
        if (group.isEmpty()
                || getGroup(spec.getId()).equals(group)
                || base.countMembers(group) + memberCountDeltas.getOrDefault(group, 0)
                        < FlowSpecs.MAX_GROUP_MEMBER_COUNT) {
            return null;
        }
        return new InvalidFieldException(
                "diversity_group", group, "already has " + FlowSpecs.MAX_GROUP_MEMBER_COUNT + " members, the maximum");
    }

    private String getGroup(String id) {
        FlowSpec changed = changesById.get(id);
        return changed != null ? changed.getDiversityGroup() : hasChange(id) ? "" : base.getGroup(id);
    }

    public void putFlow(FlowSpec spec) {
        deleteFlow(spec.getId());
        changesById.put(spec.getId(), spec);
        changesByMatch.addOwner(listSelectors(spec), spec);
        memberCountDeltas.merge(spec.getDiversityGroup(), 1, Integer::sum);
    }

    public void deleteFlow(String id) {
        FlowSpec spec = findById(id);
        memberCountDeltas.merge(getGroup(id), -1, Integer::sum);
        changesById.put(id, null);
        if (spec != null) {
            changesByMatch.removeOwner(listSelectors(spec), spec);
        }
    }

    private List<Selector> listSelectors(FlowSpec spec) {
        List<Selector> selectors = new ArrayList<>(2);
        for (FlowSpec direction : PacketMatches.listDirections(spec)) {
            selectors.addAll(Selector.listSelectors(direction, base.getPortGroup(direction.getSource())));
        }
        return selectors;
    }
}
