package io.bulkhead.node;

import com.google.common.primitives.Ints;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressPath;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.PlanCommand;
import io.bulkhead.protocol.PlanReport;
import io.bulkhead.protocol.PlannedEntry;
import io.bulkhead.protocol.PlannedIngress;
import io.bulkhead.protocol.PlannedPath;
import io.bulkhead.protocol.Probe;
import io.bulkhead.protocol.Ready;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.allocation.ReplyWriter;
import io.bulkhead.protocol.allocation.ReserveReader;
import io.bulkhead.routing.InteriorCuts;
import io.bulkhead.routing.InteriorGraph;
import io.bulkhead.routing.InteriorRouter;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.LegOffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A domain of {@link ParentWarmUp}: it searches for real legs, reports its cuts, and confirms every change at once. */
final class WarmUpChild implements Connection<ParentMessage> {
    private static final long TOKEN = 1;
    private static final long CHILD_VERSION_BIT = 1L << 62;

    /** One in this many routes, and first legs, fails inside the domain in each cut. */
    private static final int FAILURE_RATIO = 24;

    /** With the whole rates, a fifth of the flows would be refused, and their retries would take most of the time. */
    private static final int RESERVATION_DIVISOR = 2;

    private record Plan(List<Integer> failedPorts, Map<Integer, PlannedEntry> entriesBySlot) {}

    private final DomainInventory inventory;
    private final InteriorRouter router;
    private final InteriorCuts cuts;
    private final Map<Integer, WarmUpChild> destinationsByLabel;
    private final Map<Long, Leg> legs = new HashMap<>();
    private final Map<List<Integer>, Long> ratesKbpsByHop = new HashMap<>();
    private final Map<Long, IngressStatus> statuses = new HashMap<>();
    private final Queue<ParentMessage> messages = new ArrayDeque<>();
    private final Map<Long, Plan> plans = new TreeMap<>();
    private Report.Builder report = Report.newBuilder();

    /** {@code destinationsByLabel} is shared by all children, and takes each probe to the end of its route. */
    WarmUpChild(DomainInventory inventory, Map<Integer, WarmUpChild> destinationsByLabel) {
        this.inventory = inventory;
        this.destinationsByLabel = destinationsByLabel;
        router = new InteriorRouter(new InteriorGraph(inventory));
        router.setConditionSink((id, condition) -> {});
        cuts = router.createCuts();
    }

    @Override
    public void send(ParentMessage message) {
        var unused = message.toByteString();
        messages.add(message);
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public void close(String reason) {}

    /** Returns this domain's ports in the risk of the oldest plan. */
    IntStream streamPlannedPorts() {
        return plans.values().stream()
                .limit(1)
                .flatMap(plan -> plan.failedPorts.stream())
                .mapToInt(Integer::intValue);
    }

    /** Repairs the last cut, and fails {@code cutLinks} and a sample of the routes and first legs. */
    void reportCut(int[] cutLinks, Random random) {
        addPorts(cutLinks);
        cuts.searchCuts();
        plans.forEach((id, plan) -> {
            long downCount = plan.failedPorts.stream()
                    .filter(port -> Ints.contains(cutLinks, port))
                    .count();
            if (downCount > 0) {
                report.addPlansBuilder()
                        .setPlan(id)
                        .setState(
                                downCount == plan.failedPorts.size()
                                        ? PlanReport.State.FAILED
                                        : PlanReport.State.DAMAGED);
            }
        });
        destinationsByLabel.forEach((label, destination) -> {
            if (destination.equals(this) && random.nextInt(FAILURE_RATIO) == 0) {
                report.addFailedRoutes(label);
            }
        });
        for (IngressStatus status : statuses.values()) {
            if (status.getPathsCount() > 0
                    && status.getPaths(0).getRouteLabel() != 0
                    && random.nextInt(FAILURE_RATIO) == 0) {
                report.addBrokenPathsBuilder()
                        .setFlowKey(status.getFlowKey())
                        .setVersion(status.getPaths(0).getVersion());
                report.addIngresses(status.toBuilder().removePaths(0));
            }
        }
    }

    void answerMessages(PeerHandler<ChildMessage, ParentMessage> parent) throws InvalidProtocolBufferException {
        for (ParentMessage message = messages.poll(); message != null; message = messages.poll()) {
            ChildMessage.Builder answer = ChildMessage.newBuilder();
            if (message.hasWelcome()) {
                addPorts(new int[0]);
                answer.getHelloBuilder()
                        .setParentTerm(message.getWelcome().getParentTerm())
                        .setReport(report);
            } else {
                applyCommands(message.getCommands());
                answer.setReport(report);
            }
            report = Report.newBuilder();
            // A parsed message has other classes of lists than a built one.
            parent.onMessage(this, ChildMessage.parseFrom(answer.build().toByteArray()));
        }
    }

    private void addPorts(int[] cutLinks) {
        report.setCosts(router.computeAdvertisement());
        for (BoundaryPort port : inventory.getPortsList()) {
            report.addPortsBuilder()
                    .setPort(port.getNumber())
                    .setDown(Ints.contains(cutLinks, port.getNumber()))
                    .setSentToken(TOKEN)
                    .setReceivedToken(TOKEN);
        }
    }

    private void applyCommands(Commands commands) {
        report.setAppliedSequence(commands.getSequence());
        for (Hop hop : commands.getHopsList()) {
            if (hop.hasEndpoint()) {
                destinationsByLabel.put(hop.getRouteLabel(), this);
            }
            reserveHop(hop);
        }
        commands.getIngressesList().forEach(this::adoptPaths);
        commands.getPlansList().forEach(this::applyPlanCommand);
        ReplyWriter replies = new ReplyWriter();
        for (Reserve reserve : ReserveReader.listReserves(commands)) {
            LegOffer offer = router.answerRequest(reserve.getRequest(), null, null, legs::get);
            offer.legs().forEach(leg -> legs.put(leg.getId(), leg));
            replies.addReply(reserve.getRequestId(), offer.answer());
        }
        replies.drainTo(report);
        report.addAllCuts(cuts.takeChanges());
        for (Probe probe : commands.getProbesList()) {
            destinationsByLabel
                    .getOrDefault(probe.getRouteLabel(), this)
                    .report
                    .addReceivedProbes(probe.getNonce())
                    .addProbeTimesNs(0);
        }
    }

    /** Full links cause the corrections, cuts and refusals of a real storm. */
    private void reserveHop(Hop hop) {
        Leg leg = legs.get(hop.getLegId());
        Long previousKbps = ratesKbpsByHop.put(List.of(hop.getRouteLabel(), hop.getEntryPort()), hop.getRateKbps());
        if (leg != null) {
            router.getLedger().release(leg, Objects.requireNonNullElse(previousKbps, 0L) / RESERVATION_DIVISOR);
            router.getLedger().reserve(leg, hop.getRateKbps() / RESERVATION_DIVISOR);
        }
    }

    private void applyPlanCommand(PlanCommand command) {
        if (command.hasRisk()) {
            plans.put(command.getPlan(), new Plan(command.getFailedPortsList(), new HashMap<>()));
            report.addPlansBuilder()
                    .setPlan(command.getPlan())
                    .setState(command.getFailedPortsCount() == 0 ? PlanReport.State.NO_PART : PlanReport.State.INTACT);
        }
        Map<Integer, PlannedEntry> entries = Objects.requireNonNull(plans.get(command.getPlan())).entriesBySlot;
        command.getEntriesList().forEach(entry -> entries.put(entry.getSlot(), entry));
        if (command.hasActivate()) {
            Ready.Builder ready = report.addPlansBuilder()
                    .setPlan(command.getPlan())
                    .getReadyBuilder()
                    .setAdmittedSlots(command.getActivate().getSlots())
                    .setOtherFreeKbps(Integer.MAX_VALUE);
            entries.keySet().stream()
                    .filter(slot -> slot % FAILURE_RATIO == 0)
                    .forEach(slot -> ready.addTightSlots(slot).addFreeKbps(slot));
        }
        BitSet.valueOf(command.getGoSlots().asReadOnlyByteBuffer()).stream()
                .forEach(slot -> entries.getOrDefault(slot, PlannedEntry.getDefaultInstance())
                        .getIngressesList()
                        .forEach(this::commitEntry));
        if (command.getCloses()) {
            plans.remove(command.getPlan());
        }
    }

    private void commitEntry(PlannedIngress planned) {
        Ingress.Builder ingress = Ingress.newBuilder()
                .setFlowKey(planned.getFlowKey())
                .setEpoch(planned.getEpoch())
                .setRevision(planned.getRevision());
        if (planned.getKeepsSurvivor()) {
            ingress.addPathsBuilder().setVersion(planned.getSurvivingVersion());
        }
        for (PlannedPath path : planned.getPathsList()) {
            ingress.addPathsBuilder().setVersion(path.getVersion()).setRouteLabel(path.getRouteLabel());
        }
        adoptPaths(ingress.build());
    }

    private void adoptPaths(Ingress ingress) {
        IngressStatus.Builder status = IngressStatus.newBuilder()
                .setFlowKey(ingress.getFlowKey())
                .setEpoch(ingress.getEpoch())
                .setRevision(ingress.getRevision());
        for (IngressPath path : ingress.getPathsList()) {
            status.addPathsBuilder().setVersion(path.getVersion()).setRouteLabel(path.getRouteLabel());
        }
        if (ingress.getPathsCount() == 0) {
            status.addPathsBuilder().setVersion(CHILD_VERSION_BIT | ingress.getFlowKey());
        }
        statuses.put(ingress.getFlowKey(), status.build());
        report.addIngresses(status);
    }
}
