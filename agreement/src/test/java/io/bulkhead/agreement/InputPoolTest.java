package io.bulkhead.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.SignedInput;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InputPoolTest {
    private static final ByteString ONE_MIB = ByteString.copyFrom(new byte[1 << 20]);

    private final ScriptedPeers environment = new ScriptedPeers();
    private final InputPool pool = new InputPool(1, new Peers(0, environment), environment);

    @Test
    void floodOfOneAccountKeepsAtMost256MibAndEvictsNoOtherInput() {
        HashedInput honest = addInput("honest", 0);
        List<HashedInput> flood = IntStream.range(0, 320)
                .mapToObj(sequence -> addInput("flooder", sequence))
                .toList();

        pool.evictInputs(0);

        assertThat(flood.stream().filter(this::isStored).count()).isBetween(1L, 256L);
        assertThat(isStored(honest)).isTrue();
    }

    private HashedInput addInput(String origin, int sequence) {
        HashedInput input = new HashedInput(SignedInput.newBuilder()
                .setOrigin(origin)
                .setGeneration(1)
                .setSequence(sequence)
                .setBody(ONE_MIB)
                .build());
        pool.addDirectInput(input);
        return input;
    }

    private boolean isStored(HashedInput input) {
        return pool.findInput(input.getDigest()) != null;
    }
}
