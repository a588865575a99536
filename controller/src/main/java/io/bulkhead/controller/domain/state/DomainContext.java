package io.bulkhead.controller.domain.state;

import io.bulkhead.controller.DisplacedTraffic;
import io.bulkhead.controller.DomainSettings;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.domain.allocation.HoldTable;
import io.bulkhead.controller.domain.allocation.SwitchAdmission;
import io.bulkhead.controller.domain.transit.Neighbours;
import io.bulkhead.controller.domain.verification.ForwardingVerifier;
import io.bulkhead.controller.domain.verification.LinkVerifier;
import io.bulkhead.controller.domain.verification.SwitchFindings;
import io.bulkhead.controller.uplink.ConditionTable;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.routing.Leg;

/** The components that hops, ingress flows and the parent session share. */
public final class DomainContext {
    public final Environment environment;
    public final DomainSettings settings;
    public final DataPlane dataPlane;
    public final Interior interior;
    public final SwitchGenerations generations;
    public final UpdatePipeline pipeline;
    public final ReportBuffer reports = new ReportBuffer();
    public final ConditionTable conditions;
    public final DisplacedTraffic displacedTraffic;
    public final Neighbours neighbours;
    public final LegTable legs;
    public final StreamTable streams = new StreamTable(this, DataPlane.STREAM_COUNT);
    public final SwitchResources switchResources;
    public final SwitchAdmission admission;
    public final HoldTable holds;
    public final RouteTable routes;
    public final InteriorDrains drains;
    public final LinkVerifier linkVerifier;
    public final ForwardingVerifier forwardingVerifier;
    public final SwitchFindings switchFindings = new SwitchFindings();

    public DomainContext(DomainInventory inventory, Environment environment, DataPlane dataPlane) {
        this.environment = environment;
        this.dataPlane = dataPlane;
        settings = environment.getDomainSettings();
        displacedTraffic = new DisplacedTraffic(environment.getSettings().deadlineNs());
        interior = new Interior(inventory, settings);
        conditions = new ConditionTable(reports::addConditionState, environment.getTimeNs());
        interior.router.setConditionSink(conditions::addCondition);
        generations = new SwitchGenerations(environment.getLog(), dataPlane, interior);
        pipeline = new UpdatePipeline(environment, dataPlane, interior.network, generations);
        neighbours = new Neighbours(interior, dataPlane, environment);
        legs = new LegTable(interior, pipeline, dataPlane, environment, this::sumExcessLatencyUs);
        switchResources = new SwitchResources(environment);
        admission = new SwitchAdmission(environment, interior, legs, streams, switchResources);
        holds = new HoldTable(interior, legs, pipeline, admission);
        routes = new RouteTable(neighbours, reports);
        forwardingVerifier = new ForwardingVerifier(this);
        linkVerifier = new LinkVerifier(this, forwardingVerifier);
        drains = new InteriorDrains(this);
    }

    private int sumExcessLatencyUs(Leg leg) {
        return linkVerifier.sumExcessLatencyUs(leg);
    }
}
