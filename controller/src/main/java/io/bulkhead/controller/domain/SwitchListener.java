package io.bulkhead.controller.domain;

import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.ingress.IngressUpdater;
import io.bulkhead.controller.domain.ingress.PathFailures;
import io.bulkhead.controller.domain.plan.PlanActivator;
import io.bulkhead.controller.domain.recovery.RuleAdopter;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.verification.LegCounters;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.HopCounter;
import io.bulkhead.openflow.SwitchCapacity;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** Records what the switches report. The controller acts on it in its next step. */
final class SwitchListener implements DataPlane.Listener {
    private final DomainContext context;
    private final IngressTable flows;
    private final IngressUpdater updater;
    private final RuleAdopter adopter;
    private final PathFailures failures;
    private final PlanActivator activator;
    private final RejectedRules rejectedRules;
    private final LegCounters legCounters;

    SwitchListener(
            DomainContext context,
            IngressTable flows,
            IngressUpdater updater,
            RuleAdopter adopter,
            PathFailures failures,
            PlanActivator activator,
            RejectedRules rejectedRules,
            LegCounters legCounters) {
        this.legCounters = legCounters;
        this.rejectedRules = rejectedRules;
        this.failures = failures;
        this.activator = activator;
        this.context = context;
        this.flows = flows;
        this.updater = updater;
        this.adopter = adopter;
    }

    @Override
    public void confirmLeadership(Runnable onConfirmed) {
        context.generations.confirmLeadership(onConfirmed);
    }

    @Override
    public void onGenerationRead(int switchNumber, long generation) {
        context.generations.recordGeneration(switchNumber, generation);
    }

    @Override
    public boolean onTablesRead(int switchNumber, Supplier<DataPlane.SwitchRules> rules) {
        context.interior.network.setSwitchSynchronizing(switchNumber);
        return adopter.recordRules(switchNumber, rules);
    }

    @Override
    public void onActiveVersions(int switchNumber, LongSet versions) {
        activator.adoptActivePaths(switchNumber, versions);
        failures.adoptSwitchovers(switchNumber, versions);
        failures.resumeReplacedPaths(switchNumber, versions);
    }

    @Override
    public void onSwitchReady(int switchNumber) {
        context.interior.network.setSwitchReady(switchNumber, context.environment.getTimeNs());
        updater.resumeRetainedEntries(switchNumber);
    }

    @Override
    public void onSwitchUnavailable(int switchNumber, String reason) {
        context.interior.network.setSwitchUnavailable(switchNumber, reason);
    }

    @Override
    public void onSwitchCapacity(int switchNumber, SwitchCapacity capacity) {
        rejectedRules.applyCapacity(switchNumber, capacity);
    }

    @Override
    public void onPortStatus(int switchNumber, int switchPort, boolean isUp) {
        context.interior.network.setPortStatus(switchNumber, switchPort, isUp, context.environment.getTimeNs());
    }

    @Override
    public void onPortReported(int switchNumber, int switchPort, boolean isUp, boolean isOutage, long speedKbps) {
        context.linkVerifier.ports.recordState(switchNumber, switchPort, isUp, isOutage, speedKbps);
    }

    @Override
    public void onNeighbourMessage(int boundaryPort, byte[] payload) {
        long nowNs = context.environment.getTimeNs();
        NeighbourMessage message = context.neighbours.receiveFrame(boundaryPort, payload);
        for (int index = 0; index < message.getFailedRoutesCount(); index++) {
            context.routes.acceptNeighbourClaim(boundaryPort, message.getFailedRoutes(index), nowNs);
        }
    }

    @Override
    public void onLinkToken(int switchNumber, int switchPort, long nonce) {
        context.linkVerifier.receiveToken(switchNumber, switchPort, nonce);
    }

    @Override
    public void onTablesAudited(int switchNumber, DataPlane.AuditResult result) {
        context.switchFindings.recordAudit(switchNumber, result, flows, context.environment.getTimeNs());
    }

    @Override
    public void onFragmentDropped(List<DataPlane.FlowMatch> matches) {
        matches.stream()
                .map(flows::findFlow)
                .filter(Objects::nonNull)
                .findFirst()
                .ifPresent(flows.drops::recordFragment);
    }

    @Override
    public void onDropCountChanged(DataPlane.FlowMatch match, long dropCount, boolean hasNewDrops) {
        IngressFlow flow = flows.findFlow(match);
        if (flow != null) {
            flows.drops.recordMeterReading(flow, dropCount, hasNewDrops);
        }
    }

    @Override
    public void onDuplicateSwitches(Int2ObjectMap<String> addresses) {
        context.switchFindings.setDuplicateAddresses(addresses);
    }

    @Override
    public void onProbe(long nonce) {
        // A background probe exists only to move the packet counters.
        if (nonce != 0) {
            context.reports.addProbe(nonce, context.environment.getTimeNs());
        }
    }

    @Override
    public void onLastHopProbe(int boundaryPort, int routeLabel) {
        legCounters.recordProbe(boundaryPort, routeLabel);
    }

    @Override
    public void onHopCounters(long round, long asOfRound, List<HopCounter> counters) {
        context.reports.addCounters(round, asOfRound, counters);
    }
}
