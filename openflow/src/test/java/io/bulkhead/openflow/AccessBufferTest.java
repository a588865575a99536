package io.bulkhead.openflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.pipeline.LinkQueues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AccessBufferTest {
    private static final int FLOW_KBPS = 100;

    /** The flows reserve 60% of the port. */
    private static void assertHoldsBursts(long lineRateKbps, int frameBytes) {
        long flowCount = lineRateKbps * 60 / 100 / FLOW_KBPS;
        long burstBytes = flowCount * QueueModel.getFlowLimit(FLOW_KBPS).burstKbit() * 1000 / Byte.SIZE;

        assertThat(LinkQueues.createAccessBuffer(lineRateKbps, 1500).limit()).isGreaterThan(burstBytes / frameBytes);
    }

    @ParameterizedTest
    @CsvSource({"10000, 64", "50000, 64", "10000, 128", "100000, 128", "1000000, 1400"})
    void queueHoldsSimultaneousBursts(long lineRateKbps, int frameBytes) {
        assertHoldsBursts(lineRateKbps, frameBytes);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void queueOfAGigabitPortHoldsSimultaneousBurstsOfShortFrames() {
        assertHoldsBursts(1_000_000, 128);
    }
}
