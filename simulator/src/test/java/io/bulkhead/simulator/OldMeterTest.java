package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.softswitch.pipeline.Meter;
import io.bulkhead.softswitch.pipeline.OpenFlowException;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import java.nio.ByteBuffer;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.4.0 gave the meter of a flow of 1,200 kbit/s the rate 1,055. */
class OldMeterTest {
    private static final long ALL_METERS = 0xffff_ffffL;
    private static final int METER_ID_OFFSET = 4;
    private static final Map<String, String> REGIONS = Map.of("a", "west", "b", "west", "e", "east");

    @ParameterizedTest
    @CsvSource({"a,false", "e,false", "a,true", "b,true", "e,true"})
    void domainWithoutDisksRaisesAnAdoptedMeterToTheBandwidth(String destination, boolean hasRegions)
            throws OpenFlowException {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, hasRegions ? REGIONS : Map.of(), "200 a b e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", destination).setBandwidthKbps(1_200), 1_000);
        SwitchTables tables = fixture.getWire("a").from().getTables();
        ByteBuffer config = ByteBuffer.allocate(Meter.CONFIG_LENGTH);
        getMeter(tables, 1_200).writeConfig(config);
        int meterId = config.getInt(METER_ID_OFFSET);

        fixture.cluster.getGroup("a").loseDisks(false, 0);
        tables.applyChange(MeterMods.createModification(MeterMods.createBitMeter(meterId, 1_055, 169)), 0);

        assertThat(fixture.measureMsUntil(() -> !fixture.isForwarding(flow))).isEqualTo(60_000);
        assertThat(tables.getMeters().selectMeters(ALL_METERS))
                .map(Meter::getRate)
                .contains(1_200L)
                .doesNotContain(1_055L);
    }

    private static Meter getMeter(SwitchTables tables, long rateKbps) {
        return tables.getMeters().selectMeters(ALL_METERS).stream()
                .filter(meter -> meter.getRate() == rateKbps)
                .collect(MoreCollectors.onlyElement());
    }
}
