package io.bulkhead.softswitch.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReliableChannelTest {
    private static final long STEP_NS = 10_000_000;

    private final List<byte[]> toReceiver = new ArrayList<>();
    private final List<byte[]> toSender = new ArrayList<>();
    private final List<Integer> received = new ArrayList<>();
    private ReliableChannel sender = createSender(1);
    private ReliableChannel receiver = createReceiver(2);
    private long nowNs;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void deliversInOrderDespiteLossDuplicationAndReordering(long seed) {
        Random random = new Random(seed);
        for (int step = 0; step < 20_000 && received.size() < 500; step++) {
            if (step < 500) {
                sendNumber(step, 4 + random.nextInt(9000));
            }
            for (List<byte[]> datagrams : List.of(toReceiver, toSender)) {
                if (datagrams.size() > 1) {
                    datagrams.add(datagrams.get(0));
                    Collections.swap(datagrams, 0, random.nextInt(datagrams.size()));
                }
                datagrams.removeIf(datagram -> random.nextInt(10) == 0);
            }
            exchangeDatagrams();
        }

        assertThat(received).isEqualTo(IntStream.range(0, 500).boxed().toList());
    }

    @Test
    void holdsBackWhatAPausedReceiverCouldNotBuffer() {
        IntStream.range(0, 1000).forEach(number -> sendNumber(number, 8000));
        assertThat(toReceiver.stream().mapToInt(datagram -> datagram.length).sum())
                .isLessThan(2 << 20);

        IntStream.range(0, 20).forEach(step -> exchangeDatagrams());

        assertThat(received).isEqualTo(IntStream.range(0, 1000).boxed().toList());
    }

    @Test
    void repeatsFewDatagramsToAPeerThatHasNotStarted() {
        IntStream.range(0, 1000).forEach(number -> sendNumber(number, 4));
        toReceiver.clear();

        sender.advanceTime(nowNs + 100 * STEP_NS);

        assertThat(toReceiver).hasSizeBetween(1, 32);
        IntStream.range(0, 3).forEach(step -> exchangeDatagrams());
        assertThat(received).isEqualTo(IntStream.range(0, 1000).boxed().toList());
    }

    @Test
    void resumesAfterEitherSideRestarts() {
        sendNumber(1, 4);
        exchangeUntilIdle();
        receiver = createReceiver(3);
        sendNumber(2, 4);
        exchangeUntilIdle();
        sender = createSender(4);
        sendNumber(3, 4);
        exchangeDatagrams();

        assertThat(received).containsExactly(1, 2, 3);
    }

    private ReliableChannel createSender(long session) {
        return new ReliableChannel(session, toReceiver::add, message -> {});
    }

    private ReliableChannel createReceiver(long session) {
        return new ReliableChannel(
                session,
                toSender::add,
                message -> received.add(ByteBuffer.wrap(message).getInt()));
    }

    private void sendNumber(int number, int length) {
        assertThat(sender.offerMessage(
                        ByteBuffer.allocate(length).putInt(number).array()))
                .isTrue();
        sender.flush(nowNs);
    }

    private void exchangeUntilIdle() {
        for (int step = 0; step < 20; step++) {
            exchangeDatagrams();
        }
        assertThat(sender.isIdle()).isTrue();
    }

    private void exchangeDatagrams() {
        nowNs += STEP_NS;
        deliverDatagrams(toReceiver, receiver);
        deliverDatagrams(toSender, sender);
    }

    private void deliverDatagrams(List<byte[]> datagrams, ReliableChannel target) {
        datagrams.forEach(datagram -> target.receiveDatagram(ByteBuffer.wrap(datagram), nowNs));
        datagrams.clear();
        target.advanceTime(nowNs);
    }
}
