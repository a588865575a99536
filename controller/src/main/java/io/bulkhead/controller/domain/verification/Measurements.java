package io.bulkhead.controller.domain.verification;

import io.bulkhead.controller.ProbeNonces;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ClockMarker;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.CounterRequest;
import io.bulkhead.protocol.Probe;
import io.bulkhead.protocol.ProbeCommitment;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.BitSet;

/** Sends the probes, counter reads and pings with which the parent checks routes. */
public final class Measurements {
    private final DomainContext context;
    private final PortUtilization utilization;

    public Measurements(DomainContext context) {
        this.context = context;
        utilization = new PortUtilization(context.interior.inventory);
    }

    public void applyCommands(Commands commands) {
        commands.getProbesList().forEach(this::sendProbe);
        commands.getClockMarkersList().forEach(this::sendMarker);
        if (commands.hasCounterRequest()) {
            CounterRequest request = commands.getCounterRequest();
            context.dataPlane.requestHopCounters(
                    request.getRound(), request.getIsSweep() ? null : new IntOpenHashSet(request.getRouteLabelsList()));
            if (request.getIsUrgent()) {
                context.reports.setUrgentRound(request.getRound());
            }
            if (request.getPingsSwitches()) {
                utilization.setBoundaryCapacities(request);
                pingSwitches(request.getRound());
            }
        }
    }

    private void sendProbe(Probe probe) {
        int label = probe.getRouteLabel();
        if (context.interior.graph.findPortSwitch(probe.getExitPort()) >= 0
                && label >= DataPlane.MIN_LABEL
                && label <= DataPlane.MAX_LABEL) {
            if (probe.getIsDormant()) {
                context.dataPlane.sendDormantProbe(probe.getExitPort(), label, probe.getNonce());
            } else if (probe.hasQueueClass()
                    && Integer.compareUnsigned(probe.getQueueClass(), QueueClasses.COUNT) < 0) {
                context.dataPlane.sendQueuedProbe(
                        probe.getExitPort(), label, probe.getQueueClass(), chooseNonce(probe.getNonce()));
            } else {
                context.dataPlane.sendProbe(probe.getExitPort(), label, chooseNonce(probe.getNonce()));
            }
        }
    }

    private long chooseNonce(long requested) {
        if (!ProbeNonces.hasSecretFlag(requested)) {
            return requested;
        }
        long secret = ProbeNonces.replaceRandomBits(requested, context.environment.getRandom());
        context.reports.addCommitment(ProbeCommitment.newBuilder()
                .setNonce(requested)
                .setDigest(ProbeNonces.computeDigest(requested, secret))
                .build());
        return secret;
    }

    private void sendMarker(ClockMarker marker) {
        int switchNumber = marker.hasExitPort()
                ? context.interior.graph.findPortSwitch(marker.getExitPort())
                : context.interior.graph.findEndpointSwitch(marker.getEndpoint());
        context.dataPlane.pingSwitch(
                switchNumber,
                () -> context.reports.addProbe(
                        marker.getNonce(), context.environment.getTimeNs() - marker.getTransitNs()));
    }

    /** The parent's short packet timeout runs only between replies, so there is none while a queue may hold a backlog. */
    private void pingSwitches(long round) {
        BitSet awaitedSwitches = new BitSet();
        BitSet busySwitches = new BitSet();
        for (int index = 0; index < context.interior.graph.getSwitchCount(); index++) {
            int switchNumber = index;
            context.dataPlane.readPortCounters(
                    switchNumber,
                    readings -> busySwitches.set(switchNumber, utilization.addReadings(switchNumber, readings)));
            boolean isPinged = context.dataPlane.pingSwitch(switchNumber, () -> {
                awaitedSwitches.clear(switchNumber);
                if (awaitedSwitches.isEmpty() && busySwitches.isEmpty()) {
                    context.reports.addPingReply(round);
                }
            });
            // A disconnected switch still forwards, and its queues are unknown.
            awaitedSwitches.set(switchNumber, isPinged || !context.interior.network.isSwitchDead(switchNumber));
        }
    }
}
