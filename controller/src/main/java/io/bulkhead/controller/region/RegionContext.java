package io.bulkhead.controller.region;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Deadlines;
import io.bulkhead.controller.parent.child.NetworkChanges;
import io.bulkhead.controller.parent.child.ReserveRounds;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.Counters;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.update.FailureHandler;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.routing.BoundaryTopology;
import java.util.function.BiConsumer;

/** The parts of a parent that its side toward the group above shares. */
public record RegionContext(
        Environment environment,
        BoundaryTopology topology,
        LogBatch batch,
        Counters counters,
        Children children,
        BoundaryLedger ledger,
        RouteTable routes,
        FlowTable flows,
        AbstractNetwork network,
        NetworkChanges changes,
        TrustRegistry trust,
        Deadlines deadlines,
        ReserveRounds rounds,
        UpdateEngine engine,
        BiConsumer<Child, String> sessionCloser) {
    FailureHandler failures() {
        return engine.failures;
    }
}
