package io.bulkhead.controller.parent;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Responsiveness;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.detection.RouteMonitor;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.UpdateEngine;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the children that keep their sessions and send nothing, so that their flows need not find that out one by one. A
 * silence counts on the children's clock, and only as far as nearly all of them have acknowledged later commands. So neither a backlog of the parent nor an
 * overload of many children causes one.
 */
final class SilenceWatch {
    private static final Logger LOG = LoggerFactory.getLogger(SilenceWatch.class);

    private static final long GRACE_LIFETIME_NS = 30_000 * Timing.MS;

    /** A child that has returned from a silence is slow and not hung, so as much of its next silence does not count. */
    private static final class Watch {
        long quietSinceNs;
        long silenceNs;
        long graceNs;
        long graceEndNs = Long.MIN_VALUE;
    }

    private final ParentContext context;
    private final UpdateEngine engine;
    private final RouteMonitor monitor;
    private final List<Child> children;
    private final long[] appliedTimesNs;
    private final List<Watch> watches;

    SilenceWatch(ParentContext context, UpdateEngine engine, RouteMonitor monitor) {
        this.context = context;
        this.engine = engine;
        this.monitor = monitor;
        children = context.children().getAll();
        appliedTimesNs = new long[children.size()];
        watches = children.stream().map(child -> new Watch()).toList();
    }

    void checkChildren(long nowNs) {
        long referenceNs = findReferenceNs();
        for (int index = 0; index < children.size(); index++) {
            Child child = children.get(index);
            Responsiveness previous = child.getResponsiveness();
            Responsiveness current = classifyChild(child, watches.get(index), referenceNs, nowNs);
            if (current != previous) {
                child.setResponsiveness(current);
                context.trust().refresh(nowNs);
            }
            if (current.compareTo(previous) > 0) {
                LOG.warn("Child {} owes an acknowledgement and sends nothing: it is {}", child.id, current);
                engine.onChildUnresponsive(child);
                if (current.isAtLeast(Responsiveness.SUSPECTED) && !previous.isAtLeast(Responsiveness.SUSPECTED)) {
                    monitor.probeRoutesThrough(child, nowNs);
                }
            }
        }
    }

    private Responsiveness classifyChild(Child child, Watch watch, long referenceNs, long nowNs) {
        Session session = child.getSession();
        long deadlineNs = context.getSettings().deadlineNs();
        long quietSinceNs = session == null ? nowNs : session.getQuietSinceNs(nowNs);
        if (quietSinceNs > watch.quietSinceNs && child.getResponsiveness() != Responsiveness.PROMPT) {
            watch.graceNs = Math.min(watch.silenceNs, 2 * deadlineNs);
            watch.graceEndNs = nowNs + GRACE_LIFETIME_NS;
        }
        watch.quietSinceNs = quietSinceNs;
        watch.silenceNs = context.deadlines().getWaitNs(quietSinceNs)
                - context.deadlines().getWaitNs(referenceNs);
        return Responsiveness.classify(watch.silenceNs - (nowNs < watch.graceEndNs ? watch.graceNs : 0), deadlineNs);
    }

    /** Returns a time up to which all children have applied their commands, but for an eighth of them, or two of few. */
    private long findReferenceNs() {
        int count = 0;
        for (Child child : children) {
            if (child.getSession() != null) {
                appliedTimesNs[count++] = child.getSession().getLastAppliedNs();
            }
        }
        Arrays.sort(appliedTimesNs, 0, count);
        return count == 0 ? 0 : appliedTimesNs[Math.min(count / 2, Math.max(2, count / 8))];
    }
}
