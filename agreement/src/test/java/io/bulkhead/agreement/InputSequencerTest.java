package io.bulkhead.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.SignedInput;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputSequencerTest {
    private final InputSequencer sequencer = new InputSequencer();

    @Test
    void restoresOrderAndDropsRepetitions() {
        assertThat(add("a", 1, 1)).isEmpty();
        assertThat(add("a", 1, 1)).isEmpty();
        assertThat(add("b", 1, 0)).containsExactly(0L);
        assertThat(add("a", 1, 0)).containsExactly(0L, 1L);
        assertThat(add("a", 1, 0)).isEmpty();
    }

    @Test
    void higherSessionEndsTheLowerOne() {
        assertThat(add("a", 1, 0)).containsExactly(0L);
        assertThat(add("a", 2, 0)).containsExactly(0L);
        assertThat(add("a", 1, 1)).isEmpty();
    }

    @Test
    void deliveryDoesNotDependOnTheSignatures() {
        assertThat(deliverInReverse(ByteString.copyFrom(new byte[8 << 20])))
                .hasSize(10)
                .isEqualTo(deliverInReverse(ByteString.EMPTY));
    }

    private static List<SignedInput> deliverInReverse(ByteString signature) {
        InputSequencer own = new InputSequencer();
        List<SignedInput> ready = new ArrayList<>();
        for (int sequence = 9; sequence >= 0; sequence--) {
            own.addInput(
                    SignedInput.newBuilder()
                            .setSequence(sequence)
                            .setSignature(signature)
                            .build(),
                    ready);
        }
        return ready;
    }

    private List<Long> add(String origin, long session, long sequence) {
        List<SignedInput> ready = new ArrayList<>();
        sequencer.addInput(
                SignedInput.newBuilder()
                        .setOrigin(origin)
                        .setSession(session)
                        .setSequence(sequence)
                        .build(),
                ready);
        return ready.stream().map(SignedInput::getSequence).toList();
    }
}
