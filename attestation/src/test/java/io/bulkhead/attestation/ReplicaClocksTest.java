package io.bulkhead.attestation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.Report;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplicaClocksTest {
    private static final long ONE_WAY_NS = 100;

    private long nowNs;

    @ParameterizedTest
    @CsvSource({"0, 50000, 49800", "1000000, 50000, 49800", "-1000000, 50000, 49800", "0, 3000000000, 0"})
    void measuresTransitFromBelowDespiteOneFalseClock(long falseShiftNs, long transitNs, long expectedNs) {
        ReplicaClocks source = new ReplicaClocks(() -> nowNs + 7_000_000);
        ReplicaClocks destination = new ReplicaClocks(() -> nowNs - 9_000_000);
        source.recordInput(5);
        nowNs = 2 * ONE_WAY_NS;
        for (int index = 0; index < QuorumClient.REPLICA_COUNT; index++) {
            long timeNs = 123_456L * index + ONE_WAY_NS;
            source.recordTimes(
                    "r" + index,
                    ReplicaOutput.newBuilder()
                            .setTimeNs(timeNs)
                            .setInputId(5)
                            .setInputTimeNs(timeNs)
                            .build());
            destination.recordTimes(
                    "r" + index,
                    ReplicaOutput.newBuilder()
                            .setTimeNs(timeNs + (index == 0 ? falseShiftNs : 0))
                            .build());
        }
        ChildMessage report = (ChildMessage) source.stampInput(ChildMessage.newBuilder()
                .setReport(Report.newBuilder().addReceivedProbes(1))
                .build());
        ParentMessage.Builder commands = ParentMessage.newBuilder();
        commands.getCommandsBuilder()
                .addClockMarkersBuilder()
                .addAllSentBefore(report.getReport().getSentBeforeList());

        nowNs += transitNs;

        assertThat(destination
                        .stampOutput(commands.build())
                        .getCommands()
                        .getClockMarkers(0)
                        .getTransitNs())
                .isEqualTo(expectedNs);
    }
}
