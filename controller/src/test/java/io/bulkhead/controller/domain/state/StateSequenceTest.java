package io.bulkhead.controller.domain.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StateSequenceTest {
    private enum State {
        FIRST,
        SECOND,
        THIRD
    }

    private final StateSequence<State> sequence = new StateSequence<>(State.FIRST);

    @Test
    void runsOnlyTheActionsOfTheEnteredState() {
        List<String> calls = new ArrayList<>();
        sequence.addEntryAction(State.THIRD, () -> calls.add("third"));
        sequence.addEntryAction(State.SECOND, () -> sequence.addEntryAction(State.SECOND, () -> calls.add("nested")));
        sequence.addEntryAction(State.SECOND, () -> calls.add("second"));

        sequence.enterState(State.SECOND);

        assertThat(calls).containsExactly("second", "nested");
    }

    @Test
    void rejectsASkippedStateAndAnActionThatWouldNeverRun() {
        assertThatIllegalStateException().isThrownBy(() -> sequence.enterState(State.THIRD));
        sequence.enterState(State.SECOND);
        assertThatIllegalStateException().isThrownBy(() -> sequence.addEntryAction(State.SECOND, () -> {}));
    }
}
