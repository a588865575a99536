package io.bulkhead.simulator.scale;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.simulator.check.Violation;
import io.bulkhead.simulator.check.Violation.Invariant;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.network.Wire;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The paths that the switches' tables give a flow at one time: the active one, and then the standby. */
record FlowPaths(FlowSpec spec, List<Walk> walks) {
    static FlowPaths readTables(Fabric fabric, FlowSpec spec) {
        FlowKey key = FlowKey.of(spec);
        return new FlowPaths(
                spec,
                Stream.of(fabric.walkTables(key, false), fabric.walkTables(key, true))
                        .filter(Objects::nonNull)
                        .toList());
    }

    /** Reads the tables again if a switch on the paths is among {@code changedSwitches}. */
    FlowPaths refreshPaths(Fabric fabric, Set<SwitchNode> changedSwitches) {
        boolean mayDiffer = walks.isEmpty()
                || changedSwitches.contains(walks.get(0).ingress())
                || walks.stream()
                        .flatMap(walk -> walk.wires().stream())
                        .anyMatch(wire -> changedSwitches.contains(wire.to()));
        return mayDiffer ? readTables(fabric, spec) : this;
    }

    boolean hasBrokenPath(Fabric fabric) {
        return countWorkingPaths(fabric) < walks.size();
    }

    int countWorkingPaths(Fabric fabric) {
        return (int) walks.stream().filter(fabric::isWorking).count();
    }

    /** Checks the paths of a flow that the parent calls installed. */
    void checkInstalled(Fabric fabric) {
        if (walks.isEmpty() || hasBrokenPath(fabric)) {
            throw new Violation(Invariant.TRUE_STATUS, "flow " + spec.getId() + " is installed, with paths " + walks);
        }
        for (Walk walk : walks) {
            long latencyUs = walk.wires().stream()
                    .mapToLong(wire -> wire.link().latencyUs())
                    .sum();
            if (spec.getMaxLatencyUs() > 0 && latencyUs > spec.getMaxLatencyUs()) {
                throw new Violation(
                        Invariant.TRUE_STATUS,
                        "flow %s is installed with max_latency_us=%d, and a path of %d us"
                                .formatted(spec.getId(), spec.getMaxLatencyUs(), latencyUs));
            }
        }
    }

    /** Adds the working paths to {@code loadsKbps}, by wire index, and checks the capacities. */
    void addLoads(Fabric fabric, long[] loadsKbps) {
        for (Walk walk : walks) {
            for (Wire wire : fabric.isWorking(walk) ? walk.wires() : List.<Wire>of()) {
                loadsKbps[wire.index()] += spec.getBandwidthKbps();
                if (loadsKbps[wire.index()] > wire.link().reservableKbps()) {
                    throw new Violation(
                            Invariant.NO_OVERLOAD,
                            "paths put over %d kbps on link %s from %s"
                                    .formatted(wire.link().reservableKbps(), wire, wire.from()));
                }
            }
        }
    }
}
