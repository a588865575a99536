package io.bulkhead.controller.domain;

import io.bulkhead.controller.DisplacedTraffic;
import io.bulkhead.controller.DomainSettings;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.uplink.ConditionTable;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.openflow.DataPlane;

/** The components that hops, ingress flows and the parent session share. */
final class DomainContext {
    final Environment environment;
    final DomainSettings settings;
    final DataPlane dataPlane;
    final Interior interior;
    final SwitchGenerations generations;
    final UpdatePipeline pipeline;
    final ReportBuffer reports = new ReportBuffer();
    final ConditionTable conditions;
    final DisplacedTraffic displacedTraffic = new DisplacedTraffic();
    final Neighbours neighbours;
    final LegTable legs;
    final SwitchResources switchResources;
    final SwitchAdmission admission;
    final HoldTable holds;
    final RouteTable routes;
    final InteriorDrains drains;
    final LinkVerifier linkVerifier;
    final ForwardingVerifier forwardingVerifier;
    final SwitchFindings switchFindings = new SwitchFindings();

    DomainContext(DomainInventory inventory, Environment environment, DataPlane dataPlane) {
        this.environment = environment;
        this.dataPlane = dataPlane;
        settings = environment.getDomainSettings();
        interior = new Interior(inventory, settings);
        conditions = new ConditionTable(reports::addConditionState, environment.getTimeNs());
        interior.router.setConditionSink(conditions::addCondition);
        generations = new SwitchGenerations(environment.getLog(), dataPlane, interior);
        pipeline = new UpdatePipeline(environment, dataPlane, interior.network, generations);
        neighbours = new Neighbours(interior, dataPlane, environment);
        legs = new LegTable(interior, pipeline, dataPlane, environment);
        switchResources = new SwitchResources(environment);
        admission = new SwitchAdmission(environment, interior, legs, switchResources);
        holds = new HoldTable(interior, legs, pipeline, admission);
        routes = new RouteTable(neighbours, reports);
        forwardingVerifier = new ForwardingVerifier(this);
        linkVerifier = new LinkVerifier(interior, dataPlane, environment, forwardingVerifier);
        drains = new InteriorDrains(this);
    }
}
