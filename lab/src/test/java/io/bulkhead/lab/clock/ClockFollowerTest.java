package io.bulkhead.lab.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.bulkhead.transport.Address;
import io.bulkhead.transport.PortAllocator;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClockFollowerTest {
    @TempDir
    private Path directory;

    @Test
    void boundsTheErrorOfAnAsymmetricRoundTrip() {
        long trueOffsetNs = 7_000_000;
        ClockSample sample = new ClockSample(0, trueOffsetNs + 900_000, 1_000_000);

        assertThat(Math.abs(sample.getOffsetNs() - trueOffsetNs)).isLessThanOrEqualTo(sample.getErrorNs(1_000_000));
    }

    @Test
    void prefersAFastSampleUntilDriftMakesItWorse() {
        ClockSample fast = new ClockSample(0, 0, 200_000);
        ClockSample congestedSoon = new ClockSample(1_000_000_000L, 0, 1_002_000_000L);
        ClockSample congestedLater = new ClockSample(20_000_000_000L, 0, 20_002_000_000L);

        assertThat(fast.selectBetter(congestedSoon)).isSameAs(fast);
        assertThat(fast.selectBetter(congestedLater)).isSameAs(congestedLater);
    }

    @Test
    void logsABoundThatCoversTheTrueOffsetOfZero() throws Exception {
        ClockLog log = ClockLog.inDirectory(directory);
        Path offsetFile = directory.resolve("offset");

        try (PortAllocator ports = new PortAllocator()) {
            Address address = new Address(Address.LOOPBACK, ports.allocatePort());
            ClockServer server = new ClockServer(address);
            try (server;
                    ClockFollower follower = new ClockFollower(address, offsetFile, log)) {
                follower.awaitSynchronization();
                long offsetNs = new OffsetFile(offsetFile).getOffsetNs();

                assertThat(Math.abs(offsetNs)).isLessThanOrEqualTo(log.readMaxErrorNs(Long.MIN_VALUE, Long.MIN_VALUE));
            }
        }
        assertThatIOException()
                .isThrownBy(() -> log.readMaxErrorNs(Long.MIN_VALUE, Long.MAX_VALUE))
                .withMessageContaining("has no bound");
    }
}
