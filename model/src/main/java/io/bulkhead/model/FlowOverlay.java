package io.bulkhead.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stored flows as a sequence of unapplied changes would leave them, and the rules that relate a put to them. */
public final class FlowOverlay {
    /** The packets that one direction of a flow selects. */
    public record Match(String source, String destination, IpProtocol protocol, int port) {
        /** A flow the other way on the same port would overlap a bidirectional flow's replies, so that has both. */
        public static List<Match> listMatches(FlowSpec spec) {
            Match forward = new Match(spec.getSource(), spec.getDestination(), spec.getProtocol(), spec.getPort());
            return spec.getBidirectional()
                    ? List.of(
                            forward,
                            new Match(
                                    /* source= */ forward.destination,
                                    /* destination= */ forward.source,
                                    forward.protocol,
                                    forward.port))
                    : List.of(forward);
        }
    }

    /** The flows before the first change, without those whose delete is requested. The defaults have none. */
    public interface Base {
        default @Nullable FlowSpec findById(String id) {
            return null;
        }

        default @Nullable FlowSpec findByMatch(Match match) {
            return null;
        }

        default int countMembers(String group) {
            return 0;
        }
    }

    private final Base base;

    /** A deleted flow has the value null. */
    private final Map<String, @Nullable FlowSpec> changesById = new HashMap<>();

    private final Map<Match, FlowSpec> changesByMatch = new HashMap<>();
    private final Map<String, Integer> memberCountDeltas = new HashMap<>();

    public FlowOverlay(Base base) {
        this.base = base;
    }

    /** Returns whether a put of {@code spec} modifies {@code stored}. Any other put adds a flow. */
    public static boolean hasSameMatches(@Nullable FlowSpec stored, FlowSpec spec) {
        return stored != null && Match.listMatches(stored).equals(Match.listMatches(spec));
    }

    /** Returns how many more entries of {@code exclude_domains} are stored after a put of {@code spec}. */
    public static int countAddedExclusions(@Nullable FlowSpec stored, FlowSpec spec) {
        int replacedCount = stored != null && hasSameMatches(stored, spec) ? stored.getExcludeDomainsCount() : 0;
        return Math.max(0, spec.getExcludeDomainsCount() - replacedCount);
    }

    /** Returns whether a flow limit can reject {@code spec} although it has the matches of {@code stored}. */
    public static boolean exceedsExclusionAllowance(FlowSpec stored, FlowSpec spec) {
        return spec.getExcludeDomainsCount()
                > Math.max(FlowLimits.EXCLUSIONS_PER_FLOW, stored.getExcludeDomainsCount());
    }

    public boolean hasChange(String id) {
        return changesById.containsKey(id);
    }

    public @Nullable FlowSpec findById(String id) {
        return hasChange(id) ? changesById.get(id) : base.findById(id);
    }

    /** Returns the error of a put of {@code spec} if another flow has one of its matches. */
    public @Nullable InvalidFieldException findMatchConflict(FlowSpec spec) {
        for (Match match : Match.listMatches(spec)) {
            FlowSpec other = findByMatch(match);
            if (other != null && !other.getId().equals(spec.getId())) {
                String detail = other.getSource().equals(spec.getSource())
                        ? " has the same source, destination, protocol and port"
                        : " has the same protocol and port in the opposite direction, and one of the two flows is bidirectional";
                return new InvalidFieldException(
                        "port", Integer.toString(spec.getPort()), "flow " + other.getId() + detail);
            }
        }
        return null;
    }

    /** Returns the error of a put of {@code spec} if it would add a member to a full diversity group. */
    public @Nullable InvalidFieldException findGroupConflict(FlowSpec spec) {
        String group = spec.getDiversityGroup();
        FlowSpec replaced = findById(spec.getId());
        if (group.isEmpty()
                || (replaced != null && replaced.getDiversityGroup().equals(group))
                || base.countMembers(group) + memberCountDeltas.getOrDefault(group, 0)
                        < FlowSpecs.MAX_GROUP_MEMBER_COUNT) {
            return null;
        }
        return new InvalidFieldException(
                "diversity_group", group, "already has " + FlowSpecs.MAX_GROUP_MEMBER_COUNT + " members, the maximum");
    }

    public void putFlow(FlowSpec spec) {
        deleteFlow(spec.getId());
        changesById.put(spec.getId(), spec);
        Match.listMatches(spec).forEach(match -> changesByMatch.put(match, spec));
        memberCountDeltas.merge(spec.getDiversityGroup(), 1, Integer::sum);
    }

    public void deleteFlow(String id) {
        FlowSpec spec = findById(id);
        changesById.put(id, null);
        if (spec != null) {
            Match.listMatches(spec).forEach(match -> changesByMatch.remove(match, spec));
            memberCountDeltas.merge(spec.getDiversityGroup(), -1, Integer::sum);
        }
    }

    private @Nullable FlowSpec findByMatch(Match match) {
        FlowSpec changed = changesByMatch.get(match);
        if (changed != null) {
            return changed;
        }
        FlowSpec stored = base.findByMatch(match);
        return stored == null || hasChange(stored.getId()) ? null : stored;
    }
}
