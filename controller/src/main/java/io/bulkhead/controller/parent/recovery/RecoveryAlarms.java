package io.bulkhead.controller.parent.recovery;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.Alarm;
import java.util.ArrayList;
import java.util.List;

/** The alarms of the top group's recovery. */
public final class RecoveryAlarms {
    /** Exceeds the interval at which alarms are sampled, so that the shortest recovery leaves one in their history. */
    private static final long CLEAR_DELAY_NS = 2_000 * Timing.MS;

    private static final String RECOVERY_DETAIL =
            "the parent may have lost state, and compares its log with the switches. "
                    + "If the log is old, a flow that was deleted since is withheld, or installed again if its source has lost state too";

    private final ParentContext context;
    private final OrphanTable orphans;
    private long clearNs = Long.MIN_VALUE;

    public RecoveryAlarms(ParentContext context, OrphanTable orphans) {
        this.context = context;
        this.orphans = orphans;
    }

    public void onRecoveryEnded(long nowNs) {
        clearNs = nowNs + CLEAR_DELAY_NS;
    }

    public List<Alarm> listAlarms(List<String> unreadChildIds) {
        List<Alarm> alarms = new ArrayList<>();
        if (!context.counters().isRecovering() && context.getTimeNs() >= clearNs) {
            return alarms;
        }
        String unreadDetail = unreadChildIds.isEmpty()
                ? ""
                : ". It has not read every switch of " + String.join(", ", unreadChildIds)
                        + ", so the routes from there keep their capacity";
        alarms.add(createAlarm("state_recovery", "parent", RECOVERY_DETAIL + unreadDetail, 1));
        for (Child child : context.children().getAll()) {
            int count = orphans.countOrphans(child);
            if (count > 0) {
                String detail = "its switches have " + count + (count == 1 ? " entry" : " entries")
                        + " that the parent's log lacks. Put their flows again, or discard them: see `bulkhead orphan list`";
                alarms.add(createAlarm("unknown_flows", child.id, detail, count));
            }
        }
        return alarms;
    }

    private static Alarm createAlarm(String kind, String subject, String detail, int elementCount) {
        return Alarm.newBuilder()
                .setKind(kind)
                .setSubject(subject)
                .setDetail(detail)
                .setElementCount(elementCount)
                .build();
    }
}
