package io.bulkhead.controller.parent.child;

import io.bulkhead.protocol.Commands;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Map;
import java.util.function.Supplier;

/** The conditions that a child reports on in one session. Reading one subscribes to it, until it is no longer read. */
public final class ConditionWatch {
    private static final int WATCHED = 1;
    private static final int READ = 2;
    private static final int FALSE = 4;

    private final Supplier<Commands.Builder> outbox;

    /** By ID. A scan of the refusals reads tens of thousands, so they are not objects. */
    private final Long2IntOpenHashMap flags = new Long2IntOpenHashMap();

    ConditionWatch(Supplier<Commands.Builder> outbox) {
        this.outbox = outbox;
    }

    /** Returns true until the child reports otherwise. */
    boolean isTrue(long id) {
        int state = flags.get(id);
        if (state == 0) {
            outbox.get().addWatchedConditions(id);
        }
        if ((state & READ) == 0) {
            flags.put(id, state | WATCHED | READ);
        }
        return (state & FALSE) == 0;
    }

    /** Ignores the IDs that are not watched. */
    public void applyReport(Map<Long, Boolean> statesById) {
        statesById.forEach((id, isTrue) -> {
            int state = flags.get(id.longValue());
            if (state != 0) {
                flags.put(id.longValue(), isTrue ? state & ~FALSE : state | FALSE);
            }
        });
    }

    /** Has the child discard all conditions. It reports one as false if it is read again. */
    void removeAllConditions() {
        outbox.get().addAllUnwatchedConditions(flags.keySet());
        flags.clear();
    }

    /** Ends the subscriptions that have not been read since the last call. */
    public void removeUnreadConditions() {
        for (long id : flags.keySet().toLongArray()) {
            int state = flags.remove(id);
            if ((state & READ) == 0) {
                outbox.get().addUnwatchedConditions(id);
            } else {
                flags.put(id, state & ~READ);
            }
        }
    }
}
