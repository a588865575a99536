package io.bulkhead.lab.cluster;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.lab.Deadlines;
import io.bulkhead.lab.behavior.CompromisableMain;
import io.bulkhead.lab.dataplane.EmulatedNetwork.Elements;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Action.Failure;
import io.bulkhead.lab.workload.EventJson;
import io.bulkhead.lab.workload.Target;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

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

    private static final Set<Behavior> PARENT_BEHAVIORS = Set.of(Behavior.FORGE, Behavior.CENSOR);

    /** Lets the replicas read their files and the last lies arrive, which would otherwise undo the release. */
    private static final long LIE_DRAIN_TIME_MS = 5 * CompromisableMain.POLL_INTERVAL_MS;

    private static final Duration RELEASE_RETRY_TIMEOUT = Duration.ofSeconds(30);

    private final Cluster cluster;

    public FaultInjector(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Throws an {@link IllegalArgumentException} if this cluster cannot apply {@code action}. */
    public void checkAction(Action action) {
        EventJson.checkReferences(action, cluster.getNetwork());
        if (!(action instanceof Action.GroupAction groupAction)) {
            return;
        }
        String group = groupAction.controller();
        if (!cluster.getGroup(group).listReplicas().stream().allMatch(cluster::isLocal)
                && action instanceof Action.Compromise) {
            throw new IllegalArgumentException("controller=\"" + group
                    + "\" has replicas on other machines, where the lab cannot compromise them");
        }
        if (action instanceof Action.Fail fail
                && fail.failure() == Failure.ISOLATE
                && !cluster.getLayout().isolatableGroups().contains(group)) {
            throw new IllegalArgumentException(
                    "controller=\"" + group + "\" has no proxies; create the lab with --isolatable " + group);
        }
        if (action instanceof Action.Compromise compromise) {
            checkBehavior(compromise);
        }
        if ((action instanceof Action.Compromise || action instanceof Action.Recover)
                && !cluster.isCompromisable(group)) {
            throw new IllegalArgumentException("controller=\"" + group + "\" was not started for a compromise");
        }
    }

    private void checkBehavior(Action.Compromise compromise) {
        boolean isParent = compromise.controller().equals(Network.PARENT_GROUP);
        boolean isRegion = cluster.getNetwork().domains().stream()
                .anyMatch(domain -> compromise.controller().equals(domain.region()));
        boolean isApplicable = compromise.behavior() == Behavior.INPUT_FLOOD
                ? isParent || cluster.getNetwork().domains().stream().allMatch(domain -> domain.region() == null)
                : isRegion || isParent == PARENT_BEHAVIORS.contains(compromise.behavior());
        if (!isApplicable) {
            throw new IllegalArgumentException("behavior=\"" + EnumNames.formatName(compromise.behavior())
                    + "\" does not apply to controller=\"" + compromise.controller() + "\"");
        }
        if (isParent && (compromise.replica() == null || compromise.replica() == Action.ReplicaSelector.ALL)) {
            throw new IllegalArgumentException(
                    "replica must be leader or follower: the parent tolerates one replica that lies");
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
            group.applyFailure(replicas, fail.failure(), fail.from());
            return createEffect(replicas);
        } else if (action instanceof Action.Restore restore) {
            Deadlines.sleepUntil(notBeforeNs);
            return createEffect(cluster.getGroup(restore.controller()).undoFailure(restore.failure(), restore.disk()));
        } else if (action instanceof Action.Compromise compromise
                && compromise.controller().equals(Network.PARENT_GROUP)) {
            return compromiseParent(compromise, notBeforeNs);
        } else if (action instanceof Action.Compromise compromise) {
            Deadlines.sleepUntil(notBeforeNs);
            return compromiseDomain(compromise);
        }
        Deadlines.sleepUntil(notBeforeNs);
        String group = ((Action.Recover) action).controller();
        return group.equals(Network.PARENT_GROUP) ? recoverParent() : recoverDomain(group);
    }

    private Effect compromiseParent(Action.Compromise compromise, long notBeforeNs)
            throws IOException, InterruptedException {
        List<Layout.Replica> replicas =
                cluster.getGroup(Network.PARENT_GROUP).selectReplicas(Objects.requireNonNull(compromise.replica()));
        Deadlines.sleepUntil(notBeforeNs);
        Effect effect = createEffect(replicas);
        cluster.getAttacker().setReplicaLie(effect.targets(), Optional.of(Lie.of(compromise.behavior())));
        return effect;
    }

    private Effect recoverParent() throws IOException {
        Effect effect = createEffect(cluster.getGroup(Network.PARENT_GROUP).listReplicas());
        cluster.getAttacker().setReplicaLie(effect.targets(), Optional.empty());
        return effect;
    }

    /** The effect's time is that of the first step, so that all damage falls within the compromise. */
    private Effect compromiseDomain(Action.Compromise compromise) throws IOException {
        Effect effect = createEffect(cluster.getGroup(compromise.controller()).listReplicas());
        Lie lie = cluster.getAttacker().createLie(compromise.controller(), compromise.behavior(), compromise.costs());
        cluster.getAttacker().setLie(compromise.controller(), Optional.of(lie), cluster.getDataPlane());
        return effect;
    }

    private Effect recoverDomain(String domain) throws IOException, InterruptedException {
        cluster.getAttacker().setLie(domain, Optional.empty(), cluster.getDataPlane());
        Thread.sleep(LIE_DRAIN_TIME_MS);
        try (BulkheadClient client = cluster.createClient(RELEASE_RETRY_TIMEOUT)) {
            client.releaseDomain(domain);
        }
        return createEffect(cluster.getGroup(domain).listReplicas());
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
