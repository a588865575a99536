package io.bulkhead.softswitch.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.link.Fabric;
import io.bulkhead.softswitch.link.FabricObserver;
import io.bulkhead.softswitch.link.Wiring;
import io.netty.channel.embedded.EmbeddedChannel;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HostScheduleTest {
    private static final long MS = 1_000_000;
    private static final Wiring WIRING = new Wiring(new Network(
            List.of(new Domain("d", null, null)),
            List.of(new Switch("a", "d"), new Switch("b", "d")),
            List.of(),
            List.of()));

    private long nowNs;
    private final HostSchedule schedule = new HostSchedule(() -> nowNs);
    private final Partition punctual = createPartition(0);
    private final Partition paused = createPartition(1);
    private final List<Long> runTimesNs = new ArrayList<>();

    @Test
    void pausedPartitionRunsATaskAtItsTime() {
        assertThat(schedule.addTask(40 * MS, this::recordTime)).isEqualTo(40 * MS);

        nowNs = 41 * MS;
        punctual.runTick();
        nowNs = 300 * MS;
        paused.runTick();

        assertThat(runTimesNs).containsExactly(40 * MS, 40 * MS);
    }

    @Test
    void lateTaskGetsOneTimeThatNoPartitionHasPassed() {
        nowNs = 60 * MS;
        punctual.runTick();

        assertThat(schedule.addTask(40 * MS, this::recordTime)).isEqualTo(60 * MS);
        nowNs = 300 * MS;
        punctual.runTick();
        paused.runTick();

        assertThat(runTimesNs).containsExactly(60 * MS, 60 * MS);
    }

    private void recordTime(Partition partition) {
        runTimesNs.add(partition.getFabric().getTimeNs());
    }

    private Partition createPartition(int index) {
        Outbox outbox = new Outbox(index, 2, Int2ObjectMaps.emptyMap(), batches -> {});
        Fabric fabric = new Fabric(
                WIRING, new Fabric.Scope(index, new int[] {0, 1}), SwitchLimits.NONE, outbox, FabricObserver.NONE, 0);
        return new Partition(
                index, MS, new EmbeddedChannel().eventLoop(), () -> nowNs, fabric, outbox, schedule.new Reader());
    }
}
