package io.bulkhead.controller.parent.child;

import io.bulkhead.protocol.Commands;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Map;
import java.util.function.Supplier;

/** The conditions that a child reports on in one session. Reading one subscribes to it, until it is no longer read. */
public final class ConditionWatch {
    private static final class State {
        boolean isTrue = true;
        boolean wasRead;
    }

    private final Supplier<Commands.Builder> outbox;
    private final Long2ObjectMap<State> states = new Long2ObjectLinkedOpenHashMap<>();

    ConditionWatch(Supplier<Commands.Builder> outbox) {
        this.outbox = outbox;
    }

    /** Returns true until the child reports otherwise. */
    boolean isTrue(long id) {
        State state = states.get(id);
        if (state == null) {
            state = new State();
            states.put(id, state);
            outbox.get().addWatchedConditions(id);
        }
        state.wasRead = true;
        return state.isTrue;
    }

    /** Ignores the IDs that are not watched. */
    public void applyReport(Map<Long, Boolean> statesById) {
        statesById.forEach((id, isTrue) -> {
            State state = states.get(id.longValue());
            if (state != null) {
                state.isTrue = isTrue;
            }
        });
    }

    /** Ends the subscriptions that have not been read since the last call. */
    public void removeUnreadConditions() {
        for (long id : states.keySet().toLongArray()) {
            State state = states.get(id);
            if (!state.wasRead) {
                states.remove(id);
                outbox.get().addUnwatchedConditions(id);
            }
            state.wasRead = false;
        }
    }
}
