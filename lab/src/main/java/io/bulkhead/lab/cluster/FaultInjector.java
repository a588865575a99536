package io.bulkhead.lab.cluster;

import io.bulkhead.lab.Deadlines;
import io.bulkhead.lab.dataplane.EmulatedNetwork.Elements;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Action.Failure;
import io.bulkhead.lab.workload.EventJson;
import io.bulkhead.lab.workload.Target;
import java.io.IOException;
import java.util.List;

/** Applies actions to a cluster. Thread-safe. */
public final class FaultInjector {
    /**
     * What an action did.
     *
     * @param timeNs the {@link LabClock} time at which it took effect
     * @param targets the links, switches or replicas that it applied to
     */
    public record Effect(long timeNs, List<String> targets) {
        private static final int MAX_LISTED_TARGET_COUNT = 6;

        public String describeTargets() {
            if (targets.isEmpty()) {
                return "nothing";
            }
            return targets.size() <= MAX_LISTED_TARGET_COUNT ? String.join(", ", targets) : targets.size() + " links";
        }
    }

    private final Cluster cluster;

    public FaultInjector(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Throws an {@link IllegalArgumentException} if this cluster cannot apply {@code action}. */
    public void checkAction(Action action) {
        EventJson.checkReferences(action, cluster.getNetwork());
        if (action instanceof Action.Compromise || action instanceof Action.Recover) {
            throw new IllegalArgumentException("the lab does not support " + EventJson.formatAction(action));
        }
        if (action instanceof Action.GroupAction groupAction) {
            cluster.getGroup(groupAction.controller());
        }
        if (action instanceof Action.Fail fail) {
            checkFailure(fail);
        }
    }

    /**
     * Applies a checked action at {@code notBeforeNs}, and blocks until then. Leaders are looked up at once, so an
     * early call keeps that latency out of the action's timing.
     */
    public Effect applyAction(Action action, long notBeforeNs) throws IOException, InterruptedException {
        if (action instanceof Action.Cut cut) {
            Elements elements = getElements(cut.target());
            return createEffect(cluster.getDataPlane().cut(elements, cut.isSilent(), notBeforeNs), elements);
        } else if (action instanceof Action.Repair repair) {
            Elements elements = getElements(repair.target());
            return createEffect(cluster.getDataPlane().repair(elements, notBeforeNs), elements);
        } else if (action instanceof Action.Fail fail) {
            ControllerGroup group = cluster.getGroup(fail.controller());
            List<Layout.Replica> replicas = group.selectReplicas(fail.replica());
            Deadlines.sleepUntil(notBeforeNs);
            group.applyFailure(replicas, fail.failure());
            return createEffect(replicas);
        } else if (action instanceof Action.Restore restore) {
            Deadlines.sleepUntil(notBeforeNs);
            return createEffect(cluster.getGroup(restore.controller()).undoFailure(restore.failure(), restore.disk()));
        }
        throw new IllegalArgumentException("the lab does not support " + EventJson.formatAction(action));
    }

    private void checkFailure(Action.Fail fail) {
        String group = fail.controller();
        Layout layout = cluster.getLayout();
        if (!layout.listReplicas(group).stream().allMatch(cluster::isLocal)) {
            throw new IllegalArgumentException(
                    "controller=\"" + group + "\" has replicas on other hosts, where the lab cannot inject faults");
        }
        if (fail.failure() == Failure.ISOLATE && !layout.isolatableGroups().contains(group)) {
            throw new IllegalArgumentException(
                    "controller=\"" + group + "\" has no proxies; create the lab with --isolatable " + group);
        }
    }

    private Elements getElements(Target target) {
        return new Elements(target.getLinkIds(cluster.getNetwork()), target.getSwitchIds());
    }

    private static Effect createEffect(long timeNs, Elements elements) {
        return new Effect(timeNs, elements.linkIds().isEmpty() ? elements.switchIds() : elements.linkIds());
    }

    private static Effect createEffect(List<Layout.Replica> replicas) {
        return new Effect(LabClock.getTimeNs(), ControllerGroup.getNames(replicas));
    }
}
