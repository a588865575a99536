package io.bulkhead.openflow.pipeline;

import io.bulkhead.model.BoundaryPort;
import io.bulkhead.openflow.RuleId.DormantLimitId;
import io.bulkhead.openflow.RuleId.HopId;
import io.bulkhead.openflow.wire.FlowMods;
import io.bulkhead.openflow.wire.MeterStatistics;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;

/**
 * The hops of plans. Those of a boundary port share one meter, since meters are scarce and every sweep reads them all. Once that
 * meter has dropped a probe, each gets an overriding entry with its own, so that a flood on one route drops no other's probes.
 */
public final class DormantHops {
    private final StagedRules rules;
    private final long limitBit;
    private final List<BoundaryPort> ports;
    private final LongSet keys = new LongLinkedOpenHashSet();
    private final Int2LongMap dropCountsByPort = new Int2LongOpenHashMap();
    private final IntSet floodedPorts = new IntOpenHashSet();

    /** The key of an overriding entry is that of its hop, with {@code limitBit}. */
    DormantHops(SwitchLayout layout, StagedRules rules, long limitBit) {
        this.rules = rules;
        this.limitBit = limitBit;
        ports = List.copyOf(layout.getBoundaryPorts());
    }

    void putHop(long key, HopId id, byte[] entry) {
        keys.add(key);
        rules.stage(key, new Rule(id, entry, null));
        stageLimitIfFlooded(key);
    }

    void removeHop(long key) {
        if (keys.remove(key)) {
            rules.stage(key, null);
            rules.stage(key | limitBit, null);
        }
    }

    public boolean isEmpty() {
        return keys.isEmpty();
    }

    /** Returns whether the cursor shows the first flood of a port, which {@link #stageLimits} must follow. */
    public boolean recordMeter(MeterStatistics statistics) {
        long index = statistics.getMeterId() - Meters.getDormantMeterId(0, ports.size());
        if (index < 0 || index >= ports.size()) {
            return false;
        }
        int port = ports.get((int) index).getNumber();
        long dropCount = statistics.getPacketCount() - statistics.getPassedPacketCount();
        boolean hasNewDrops = dropCount > dropCountsByPort.getOrDefault(port, dropCount);
        dropCountsByPort.put(port, dropCount);
        return hasNewDrops && floodedPorts.add(port);
    }

    public void stageLimits() {
        keys.forEach(this::stageLimitIfFlooded);
    }

    private void stageLimitIfFlooded(long key) {
        Rule hop = Objects.requireNonNull(rules.findLatest(key));
        if (hop.id instanceof HopId id && floodedPorts.contains(id.boundaryPort())) {
            rules.stage(
                    key | limitBit,
                    new Rule(
                            new DormantLimitId(id.boundaryPort(), id.routeLabel()),
                            FlowMods.copyWithPriority(hop.getEntry(), Pipeline.DORMANT_PRIORITY + 1),
                            Meters.createDormantRouteMeter()));
        }
    }
}
