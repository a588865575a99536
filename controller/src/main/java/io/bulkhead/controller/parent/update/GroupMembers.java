package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.RelatedPaths;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.PinnedPaths;
import io.bulkhead.controller.parent.state.Validity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a member of a diversity group does if it cannot be shown to avoid the others: their paths are unknown after a loss of state,
 * or name SRLGs that it needs. One that forwards stays as it is. Any other gets {@link Validity#PROVISIONAL} paths, so that no
 * child can disconnect it by being absent from, or lying about, another member's path.
 */
final class GroupMembers {
    private final EngineContext context;

    GroupMembers(EngineContext context) {
        this.context = context;
    }

    static RelatedPaths selectRelatedPaths(Update update) {
        RelatedPaths related = update.restoration == null
                ? FlowRules.getRelatedPaths(update.flow)
                : PinnedPaths.getRelatedPaths(update.flow, update.restoration.lostPath());
        if (update.ignoresGroupSrlgs) {
            return related.ignoreGroupSrlgs();
        }
        return update.ignoresUncontractedSrlgs ? SrlgClaims.removeUncontracted(related) : related;
    }

    /** A pinned flow could never leave the path that it would get. */
    static boolean mayIgnoreSrlgs(Update update) {
        Flow flow = update.flow;
        return flow.getGroup() != null
                && !update.ignoresGroupSrlgs
                && !update.spec.getPinned()
                && (flow.getPaths().isEmpty() || flow.isDisconnected())
                && FlowRules.getRelatedPaths(flow).groupPaths().stream()
                        .anyMatch(path -> path.record().getSharedSrlgsCount() > 0);
    }

    /** Returns whether {@code flow} keeps its paths until those of the other members are known. */
    boolean mustWait(Flow flow) {
        return awaitMembers(flow) != null && hasWorkingPath(flow);
    }

    private static boolean hasWorkingPath(Flow flow) {
        return flow.getDirections().stream()
                .allMatch(direction -> direction.getPaths().stream().anyMatch(path -> path.findImpairment() == null));
    }

    /** Returns a child that has yet to describe another member's paths, and has {@code flow} reconciled when it has. */
    @Nullable
    Child awaitMembers(Flow flow) {
        if (flow.getGroup() == null) {
            return null;
        }
        List<Flow> members = flow.getGroup().getMembers();
        for (Flow member : members) {
            if (member != flow && isUnknown(member)) {
                FlowTask.of(member).waitingMembers = members;
                Path uninspected = findUninspectedPath(member);
                return uninspected == null
                        ? FlowTask.findUnsurveyedChild(member)
                        : context.children.getSource(uninspected.direction);
            }
        }
        return null;
    }

    void wakeWaitingMembers(Flow member) {
        FlowTask task = FlowTask.of(member);
        if (!task.waitingMembers.isEmpty() && !isUnknown(member)) {
            task.waitingMembers.forEach(context.schedule::scheduleFlow);
            task.waitingMembers = List.of();
        }
    }

    static boolean hasUnknownMember(Flow flow) {
        return flow.getGroup() != null
                && flow.getGroup().getMembers().stream().anyMatch(member -> member != flow && isUnknown(member));
    }

    private static boolean isUnknown(Flow member) {
        return !member.isDeleteRequested()
                && (findUninspectedPath(member) != null || FlowTask.findUnsurveyedChild(member) != null);
    }

    private static @Nullable Path findUninspectedPath(Flow member) {
        return FlowTask.of(member).uninspectedPaths.stream()
                .filter(path -> path.getState() == PathState.LIVE)
                .findFirst()
                .orElse(null);
    }
}
