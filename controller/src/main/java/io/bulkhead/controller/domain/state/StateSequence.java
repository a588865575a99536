package io.bulkhead.controller.domain.state;

import com.google.common.base.Preconditions;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;

/** A state machine that passes through each constant of an enum once, in order, and runs each state's entry actions. */
class StateSequence<S extends Enum<S>> {
    private final Map<S, Queue<Runnable>> entryActions;
    private S state;

    StateSequence(S initialState) {
        state = initialState;
        entryActions = new EnumMap<>(initialState.getDeclaringClass());
    }

    final S getState() {
        return state;
    }

    /** {@code target} must be a later state, or the one whose entry actions are running. */
    final void addEntryAction(S target, Runnable action) {
        Queue<Runnable> actions = entryActions.get(target);
        if (actions == null) {
            Preconditions.checkState(target.compareTo(state) > 0, "state %s cannot follow %s", target, state);
            actions = new ArrayDeque<>();
            entryActions.put(target, actions);
        }
        actions.add(action);
    }

    final boolean hasEntryActions() {
        return !entryActions.isEmpty();
    }

    @SuppressWarnings("EnumOrdinal") // The order of the constants is the order of the states.
    final void enterState(S next) {
        Preconditions.checkState(next.ordinal() == state.ordinal() + 1, "state %s cannot follow %s", next, state);
        state = next;
        Queue<Runnable> actions = entryActions.get(next);
        while (actions != null && !actions.isEmpty()) {
            actions.remove().run();
        }
        entryActions.remove(next);
    }
}
