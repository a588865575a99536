package io.bulkhead.controller.parent;

import io.bulkhead.controller.Environment;
import io.bulkhead.routing.BoundaryTopology;

/** The parts of a parent that its side toward the group above shares. */
record RegionContext(
        Environment environment,
        BoundaryTopology topology,
        LogBatch batch,
        Counters counters,
        Children children,
        BoundaryLedger ledger,
        RouteTable routes,
        FlowTable flows,
        AbstractNetwork network,
        TrustRegistry trust,
        Deadlines deadlines,
        FailureHandler failures) {}
