package io.bulkhead.openflow;

import static io.bulkhead.openflow.TestDomain.FIRST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.MATCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane.HopRule;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.IngressRule;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.DataPlane.SegmentRule;
import io.bulkhead.openflow.DataPlane.SwitchRules;
import io.bulkhead.openflow.pipeline.DesiredTables;
import io.bulkhead.openflow.pipeline.SwitchLayout;
import io.bulkhead.openflow.wire.Wire;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RuleDecodingTest {
    private static final int PORT = TestDomain.getPortTo(1);
    private static final LegStart START = new LegStart(500, 500 - DataPlane.MIN_LABEL, 30, PORT);

    @Test
    void decodesTheRulesThatWerePutExceptDormantHops() {
        List<IngressEntry> entries = List.of(new IngressEntry(7, START), new IngressEntry(8, START));

        SwitchRules rules = decodeRules(tables -> {
            tables.putSegment(20, 21, PORT);
            tables.putHop(
                    FIRST_BOUNDARY, 500, QueueClasses.BULK, QueueModel.getHopLimit(1_600, QueueClasses.BULK), START);
            tables.putHop(FIRST_BOUNDARY, 501, QueueClasses.BULK, DataPlane.DORMANT_LIMIT, START);
            tables.putExitCounter(FIRST_BOUNDARY, 502);
            tables.putIngress(MATCH, QueueClasses.EXPEDITED, 2_559, entries.get(0), entries.get(1));
            tables.setPortBlocked(PORT, true);
        });

        assertThat(rules)
                .isEqualTo(new SwitchRules(
                        List.of(new SegmentRule(20, 21, PORT)),
                        List.of(new HopRule(FIRST_BOUNDARY, 500, QueueClasses.BULK, 1_600, START, false)),
                        List.of(new IngressRule(MATCH, QueueClasses.EXPEDITED, 2_559, entries)),
                        List.of(),
                        IntSet.of(PORT)));
    }

    @Test
    void decodesBothPathsOfOneEntry() {
        List<IngressEntry> entries = List.of(
                new IngressEntry(7, START),
                new IngressEntry(1L << 62 | 1L << 31, new LegStart(501, 501 - DataPlane.MIN_LABEL, 0, PORT + 1), true));

        SwitchRules rules =
                decodeRules(tables -> tables.putIngress(MATCH, QueueClasses.BULK, 64, entries.get(0), entries.get(1)));

        assertThat(rules.ingresses()).containsExactly(new IngressRule(MATCH, QueueClasses.BULK, 64, entries));
    }

    @Test
    void underestimatesARateByAtMostTheStatedError() {
        for (long rateKbps : LongStream.rangeClosed(1, 600).toArray()) {
            SwitchRules rules = decodeRules(
                    tables -> tables.putIngress(MATCH, QueueClasses.BULK, rateKbps, new IngressEntry(7, START), null));

            assertThat(rules.ingresses().get(0).rateKbps()).isEqualTo(rateKbps);
        }
    }

    @Test
    void ignoresEntriesWithUnknownActions() {
        DesiredTables tables = new DesiredTables(
                SwitchLayout.fromInventory(TestDomain.INVENTORY).get(TestDomain.FIRST));
        tables.putSegment(20, 21, PORT);
        tables.putHop(FIRST_BOUNDARY, 500, QueueClasses.BULK, DataPlane.DORMANT_LIMIT, START);
        tables.putHop(FIRST_BOUNDARY, 501, QueueClasses.BULK, QueueModel.getHopLimit(64, QueueClasses.BULK), START);
        tables.putIngress(MATCH, QueueClasses.BULK, 64, new IngressEntry(7, START), null);
        List<byte[]> entries = tables.commit().toMessages().stream()
                .filter(message -> Wire.getType(message) == Wire.FLOW_MOD)
                .toList();
        // Each ends with an output action of 16 bytes, which becomes an experimenter's.
        entries.forEach(entry -> ByteBuffer.wrap(entry).putShort(entry.length - 16, (short) 0xffff));

        assertThat(tables.decodeRules(entries, List.of()))
                .isEqualTo(new SwitchRules(List.of(), List.of(), List.of(), List.of(), IntSet.of()));
    }

    private static SwitchRules decodeRules(Consumer<DesiredTables> writer) {
        DesiredTables tables = new DesiredTables(
                SwitchLayout.fromInventory(TestDomain.INVENTORY).get(TestDomain.FIRST));
        writer.accept(tables);
        Map<Integer, List<byte[]>> messages =
                tables.commit().toMessages().stream().collect(Collectors.groupingBy(Wire::getType));
        return tables.decodeRules(
                messages.getOrDefault(Wire.FLOW_MOD, List.of()), messages.getOrDefault(Wire.METER_MOD, List.of()));
    }
}
