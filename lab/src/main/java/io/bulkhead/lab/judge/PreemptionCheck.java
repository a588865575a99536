package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.GRACE_US;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.Predicate;

/** Only a preemptible flow is preempted, and only for a more urgent flow without a path, which then takes one of its links. */
final class PreemptionCheck {
    private final Run run;

    PreemptionCheck(Run run) {
        this.run = run;
    }

    void check() {
        // The tables need not go back before time 0.
        run.flows().parallelStream()
                .forEach(flow -> flow.streamPreemptionTimesUs()
                        .filter(timeUs -> timeUs > 0)
                        .forEach(timeUs -> checkPreemption(flow, timeUs)));
    }

    /** Returns whether a flow that may preempt {@code victim} lacked a path in the grace period before {@code timeUs}. */
    boolean hasUrgentFlow(FlowHistory victim, long timeUs) {
        int priority = findPreemptiblePriority(victim, timeUs);
        return priority >= 0
                && run.flows().stream().anyMatch(flow -> lacksPath(flow, priority, timeUs - GRACE_US, timeUs));
    }

    /** Returns the lowest priority with which the flow was preemptible in the grace period before {@code timeUs}, or -1. */
    private static int findPreemptiblePriority(FlowHistory flow, long timeUs) {
        return flow.getPossibleFlows(timeUs - GRACE_US, timeUs).stream()
                .filter(FlowSpec::getPreemptible)
                .mapToInt(FlowSpec::getPriority)
                .min()
                .orElse(-1);
    }

    private void checkPreemption(FlowHistory victim, long timeUs) {
        long fromUs = timeUs - GRACE_US;
        int priority = findPreemptiblePriority(victim, timeUs);
        if (priority < 0) {
            run.violations().add(Violation.PREEMPTED_WITHOUT_CONSENT, victim, timeUs, "it is not preemptible");
            return;
        }
        List<FlowHistory> urgentFlows = run.flows().stream()
                .filter(flow -> lacksPath(flow, priority, fromUs, timeUs))
                .toList();
        IntSet releasedArcs = collectArcs(victim, table -> table.overlaps(fromUs, timeUs));
        if (urgentFlows.isEmpty()) {
            run.violations().add(Violation.PREEMPTED_WITHOUT_NEED, victim, timeUs, "no more urgent flow lacked a path");
        } else if (urgentFlows.stream()
                .flatMapToInt(flow -> collectArcs(
                                flow, table -> table.startUs() > fromUs && table.startUs() < timeUs + GRACE_US)
                        .intStream())
                .noneMatch(releasedArcs::contains)) {
            // A further failure, a request or a liar can prevent that.
            run.undetermined()
                    .add(Violation.PREEMPTED_WITHOUT_NEED, victim, timeUs, "no more urgent flow took one of its links");
        }
    }

    /** Returns whether {@code flow} was requested above {@code priority}, and had no working path, at some time in the range. */
    private boolean lacksPath(FlowHistory flow, int priority, long fromUs, long toUs) {
        return flow.getRevisions().stream()
                        .anyMatch(revision -> revision.flow().getPriority() > priority
                                && revision.fromUs() <= toUs
                                && revision.untilUs() > fromUs)
                && (!flow.hasStateAt(fromUs, FlowState.DELETED)
                        || flow.findRequestUs(request -> request.flow() != null && request.sentUs() > fromUs - GRACE_US)
                                <= toUs)
                && flow.getTables().stream()
                        .anyMatch(table -> table.overlaps(fromUs, toUs)
                                && table.getPaths().stream()
                                        .noneMatch(path -> isWorking(path, Math.min(toUs, table.endUs() - 1))));
    }

    private boolean isWorking(TracedPath path, long timeUs) {
        return path.isComplete()
                && run.faults().isUp(path, timeUs)
                && run.faults().findCompromiseUs(path, timeUs - GRACE_US) > timeUs;
    }

    private static IntSet collectArcs(FlowHistory flow, Predicate<TableState> isIncluded) {
        IntSet arcs = new IntOpenHashSet();
        flow.streamDirections()
                .flatMap(direction -> direction.getTables().stream())
                .filter(isIncluded)
                .flatMap(table -> table.getPaths().stream())
                .forEach(path -> arcs.addAll(IntList.of(path.arcs())));
        return arcs;
    }
}
