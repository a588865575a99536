package io.bulkhead.gateway.availability;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One flow's transitions in order of time. The encoding is two varints for each, about 5 bytes. */
final class Timeline {
    /** For each flow by itself, so that one that flaps displaces no other's history. */
    static final int MAX_TRANSITION_COUNT = 2_000;

    private static final int STATE_MASK = 7;
    private static final int PATH_FAILURE_BIT = 8;
    private static final int CAUSE_SHIFT = 4;
    private static final ServiceState[] STATES = ServiceState.values();

    private final List<Transition> transitions = new ArrayList<>();

    static Timeline decode(byte[] bytes) throws IOException {
        Timeline timeline = new Timeline();
        long timeMs = 0;
        for (CodedInputStream input = CodedInputStream.newInstance(bytes); !input.isAtEnd(); ) {
            timeMs += input.readUInt64();
            int code = input.readUInt32();
            timeline.transitions.add(new Transition(
                    timeMs, STATES[code & STATE_MASK], code >> CAUSE_SHIFT, (code & PATH_FAILURE_BIT) != 0));
        }
        return timeline;
    }

    byte[] encode() throws IOException {
        // A long has at most 10 bytes, and an int 5.
        byte[] bytes = new byte[15 * transitions.size()];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        long timeMs = 0;
        for (Transition transition : transitions) {
            output.writeUInt64NoTag(transition.timeMs() - timeMs);
            output.writeUInt32NoTag(transition.state().ordinal()
                    | (transition.isPathFailure() ? PATH_FAILURE_BIT : 0)
                    | (transition.cause() << CAUSE_SHIFT));
            timeMs = transition.timeMs();
        }
        return Arrays.copyOf(bytes, output.getTotalBytesWritten());
    }

    List<Transition> getTransitions() {
        return transitions;
    }

    Transition getLast() {
        return transitions.isEmpty()
                ? new Transition(0, ServiceState.ABSENT, 0, false)
                : transitions.get(transitions.size() - 1);
    }

    /** Returns whether {@code observed} is a change. It is moved to {@code minTimeMs} if it is earlier. */
    boolean addTransition(Transition observed, long minTimeMs) {
        Transition last = getLast();
        ServiceState state = observed.state();
        if (state == ServiceState.INSTALLING) {
            state = last.state() == ServiceState.ABSENT ? ServiceState.ABSENT : ServiceState.DOWN;
        } else if (state == ServiceState.JOINING) {
            state = last.state();
        }
        if (state == last.state() && !observed.isPathFailure()) {
            return false;
        }
        long timeMs = Math.max(observed.timeMs(), Math.max(minTimeMs, last.timeMs()));
        transitions.add(new Transition(timeMs, state, observed.cause(), observed.isPathFailure()));
        if (transitions.size() > MAX_TRANSITION_COUNT) {
            transitions.remove(1);
            transitions.set(0, new Transition(transitions.get(0).timeMs(), ServiceState.UNKNOWN, 0, false));
        }
        return true;
    }
}
