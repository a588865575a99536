package io.bulkhead.controller.parent.child;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.Settings;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.Counters;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;

/** The parts of a parent that the update engine and the packages around it share. */
public record ParentContext(
        Environment environment,
        BoundaryTopology topology,
        LogBatch batch,
        Counters counters,
        FlowTable flows,
        RouteTable routes,
        BoundaryLedger ledger,
        Children children,
        Deadlines deadlines,
        NetworkChanges changes,
        TrustRegistry trust,
        AbstractNetwork network,
        ReserveRounds rounds) {
    public static ParentContext create(ParentInventory inventory, StoreContents store, Environment environment) {
        long nowNs = environment.getTimeNs();
        BoundaryTopology topology = new BoundaryTopology(inventory);
        LogBatch batch = new LogBatch(environment.getLog());
        Counters counters = new Counters(store, topology);
        FlowTable flows = new FlowTable();
        Children children = new Children(topology, flows, environment);
        NetworkChanges changes = new NetworkChanges(topology);
        TrustRegistry trust = new TrustRegistry(environment, store, batch, children, changes, topology);
        return new ParentContext(
                environment,
                topology,
                batch,
                counters,
                flows,
                new RouteTable(topology, counters),
                new BoundaryLedger(topology),
                children,
                new Deadlines(topology, children, environment),
                changes,
                trust,
                new AbstractNetwork(topology, children, trust, changes, nowNs),
                new ReserveRounds(environment, topology, children));
    }

    public Settings getSettings() {
        return environment.getSettings();
    }

    public long getTimeNs() {
        return environment.getTimeNs();
    }
}
