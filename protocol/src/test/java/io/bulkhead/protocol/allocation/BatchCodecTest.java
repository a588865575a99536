package io.bulkhead.protocol.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.HeldLeg;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegCredit;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.ReplyBatch;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.ReserveBatch;
import io.bulkhead.protocol.SideRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchCodecTest {
    private static Reserve createReserve(int flowKey, int rank, int bandwidthKbps, int sideCount) {
        LegRequest.Builder request = LegRequest.newBuilder().setBandwidthKbps(bandwidthKbps);
        for (int side = 0; side < sideCount; side++) {
            request.addSides(SideRequest.newBuilder()
                    .addTerminals(2)
                    .addTerminals(4 + 2 * side)
                    .setTargetUs(100 * flowKey + side)
                    .setLimitUs(1_000 * flowKey + side));
        }
        return Reserve.newBuilder()
                .setFlowKey(flowKey)
                .setRequestId(500 - flowKey)
                .setRank(rank)
                .setRequest(request)
                .build();
    }

    private static LegAnswer createAnswer(long legId) {
        return LegAnswer.newBuilder().addLegs(HeldLeg.newBuilder().setId(legId)).build();
    }

    @Test
    void requestsThatDifferOnlyInColumnsShareATemplate() {
        List<Reserve> reserves = List.of(
                createReserve(1, 3, 64, 1),
                createReserve(2, 0, 128, 2),
                createReserve(3, 9, 256, 1),
                createReserve(4, 9, 256, 1).toBuilder().setDryRun(true).build(),
                createReserve(5, 1, 512, 2));

        ReserveBatch batch = ReserveWriter.packReserves(reserves);

        assertThat(batch.getTemplatesCount()).isEqualTo(3);
        assertThat(ReserveReader.listReserves(
                        Commands.newBuilder().setReserves(batch).build()))
                .isEqualTo(reserves);
    }

    /** The larger counts need two and three bytes for a length. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 15, 16, 40, 5_000})
    void shapeWriterEncodesWhatTheGeneratedBuilderDoes(int valueCount) {
        int[] values =
                IntStream.range(0, valueCount).map(index -> index * 0x3456789).toArray();
        List<Integer> valueList = Arrays.stream(values).boxed().toList();
        LegRequest fields = LegRequest.newBuilder()
                .addGroupLegIds(7)
                .addExcludedDomains("grid-01")
                .build();
        LegRequest.Builder expected = fields.toBuilder()
                .setBandwidthKbps(64)
                .setKeepsReservations(true)
                .addSides(SideRequest.newBuilder()
                        .addAllTerminals(valueList)
                        .addAllAvoidedSrlgs(valueList)
                        .setTargetUs(1)
                        .setLimitUs(2));
        ShapeWriter shape = ShapeWriter.beginShape();
        shape.addSide(values, values);
        shape.setFlag(LegRequest.NODE_DISJOINT_FIELD_NUMBER, false);
        for (long value : values) {
            shape.addFixedLegId(value * 31);
            expected.addFixedLegIds(value * 31);
        }
        for (int value : values) {
            shape.addCredit(-7L * value, value, value < 0);
            expected.addCredits(LegCredit.newBuilder()
                    .setLegId(-7L * value)
                    .setBandwidthKbps(value)
                    .setFirstLeg(value < 0));
        }
        shape.setFlag(LegRequest.KEEPS_RESERVATIONS_FIELD_NUMBER, true);
        shape.addFields(fields);

        assertThat(shape.buildRequest(64, new int[] {1, 2}).unpackRequest()).isEqualTo(expected.build());
    }

    @Test
    void sortsByRankThenBandwidthThenIndex() {
        ReserveBatch batch = ReserveWriter.packReserves(List.of(
                createReserve(1, 16, 1, 1),
                createReserve(2, 2, -1, 1),
                createReserve(3, 2, 64, 1),
                createReserve(4, 2, 64, 1),
                createReserve(5, 0, 9_000, 1)));

        assertThat(ReserveReader.readRowsByRank(batch)).map(ReserveRow::flowKey).containsExactly(5L, 3L, 4L, 2L, 1L);
    }

    @Test
    void repeatedAnswerIsSentOnceForEach32Replies() {
        Map<Long, LegAnswer> expected = new LinkedHashMap<>();
        for (long index = 0; index < 100; index++) {
            expected.put(1_000 + index * 37 % 100, createAnswer(index % 2));
        }
        ReplyWriter writer = new ReplyWriter();
        expected.forEach(writer::addReply);
        Report.Builder report = Report.newBuilder();
        writer.drainTo(report);

        Map<Long, LegAnswer> actual = new LinkedHashMap<>();
        assertThat(ReplyReader.readReplies(report.getReplies(0), (answer, id) -> actual.put(id, answer)))
                .isTrue();
        assertThat(actual).containsExactlyEntriesOf(expected);
        assertThat(report.getReplies(0).getAnswersCount()).isEqualTo(4);
        assertThat(writer.isEmpty()).isTrue();
    }

    @Test
    void malformedBatchYieldsNoReply() {
        ReplyBatch valid = ReplyBatch.newBuilder()
                .addAnswers(createAnswer(1))
                .addRequestIdDeltas(1)
                .addAnswerIndexes(0)
                .build();
        List<ReplyBatch.Builder> batches = List.of(
                valid.toBuilder().addRequestIdDeltas(1),
                valid.toBuilder().addAnswerIndexes(0),
                valid.toBuilder().addRequestIdDeltas(1).addAnswerIndexes(1),
                valid.toBuilder().addRequestIdDeltas(1).addAnswerIndexes(-1),
                valid.toBuilder()
                        .addAllRequestIdDeltas(Collections.nCopies(32, 1L))
                        .addAllAnswerIndexes(Collections.nCopies(32, 0)));
        List<LegAnswer> answers = new ArrayList<>();

        assertThat(batches)
                .noneMatch(batch -> ReplyReader.readReplies(batch.build(), (answer, id) -> answers.add(answer)));
        assertThat(answers).isEmpty();
    }
}
