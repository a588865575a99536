package io.bulkhead.node;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.domain.NeighbourMessage;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.CounterRequest;
import io.bulkhead.protocol.HeldLeg;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressPath;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LegCredit;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.PlanReport;
import io.bulkhead.protocol.Probe;
import io.bulkhead.protocol.ReplyBatch;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.SideRequest;
import io.bulkhead.protocol.Welcome;
import io.bulkhead.protocol.allocation.ReplyReader;
import io.bulkhead.protocol.allocation.ReserveWriter;
import io.bulkhead.routing.Ranks;
import io.bulkhead.routing.Terminal;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The parent of {@link DomainWarmUp}: requests random legs, installs those that the domain offers, and activates plans. */
final class WarmUpParent implements Connection<ChildMessage> {
    private static final int FLOW_COUNT = 60;
    static final int BANDWIDTH_KBPS = 16;
    private static final int MAX_LATENCY_US = 100_000;

    private final DomainInventory inventory;
    private final RandomGenerator random;
    private final Long2ObjectMap<Reserve> reserves = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<HeldLeg> previousLegs = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<IngressStatus> statuses = new Long2ObjectOpenHashMap<>();
    private final Map<Integer, Long> tokensByPort = new HashMap<>();
    private final List<Hop> hops = new ArrayList<>();
    private final List<Reserve> unsentReserves = new ArrayList<>();
    private @Nullable WarmUpPlan plan;
    private Commands.Builder outbox = Commands.newBuilder();
    private long sequence;
    private int nextLabel = DataPlane.MIN_LABEL;

    WarmUpParent(DomainInventory inventory, RandomGenerator random) {
        this.inventory = inventory;
        this.random = random;
    }

    void openSession(PeerHandler<ParentMessage, ChildMessage> child) {
        child.onMessage(
                this,
                ParentMessage.newBuilder()
                        .setWelcome(Welcome.getDefaultInstance())
                        .build());
    }

    /** Delivers the commands that have accumulated. Messages are encoded and decoded, as on a real connection. */
    void sendCommands(PeerHandler<ParentMessage, ChildMessage> child) throws InvalidProtocolBufferException {
        outbox.setSequence(++sequence)
                .setReserves(ReserveWriter.packReserves(unsentReserves))
                .setCounterRequest(
                        CounterRequest.newBuilder().setRound(sequence).setIsSweep(true))
                .setAwaited(outbox.getReleasedHoldsCount() > 0);
        byte[] bytes = ParentMessage.newBuilder().setCommands(outbox).build().toByteArray();
        outbox = Commands.newBuilder();
        unsentReserves.clear();
        child.onMessage(this, ParentMessage.parseFrom(bytes));
    }

    /** Requests new paths for every flow. By its key, a flow is local, starts here, or enters by a port. */
    void placeFlows() {
        for (int flowKey = 1; flowKey <= FLOW_COUNT; flowKey++) {
            switch (inventory.getEndpointsCount() == 0 ? 2 : flowKey % 3) {
                case 0 ->
                    outbox.addIngresses(
                            createIngress(flowKey, getEndpoint(flowKey + 1).getId())
                                    .setDelegated(true));
                case 1 ->
                    addReserve(flowKey, Terminal.ofEndpoint(getEndpoint(flowKey).getNumber()), 1 + flowKey % 2);
                default -> addReserve(flowKey, choosePort(), 1 + flowKey % 2);
            }
        }
    }

    /** Opens a plan for the failure of {@code port} and an SRLG, and requests another leg for each flow that had one. */
    void planFlows(int port) {
        plan = new WarmUpPlan(sequence);
        outbox.addPlans(plan.createOpening(port, random.nextInt(1 + inventory.getSharedSrlgsCount())));
        reserves.values()
                .forEach(reserve ->
                        unsentReserves.add(reserve.toBuilder().setPlan(sequence).build()));
    }

    void activatePlan() {
        Objects.requireNonNull(plan).addActivation(outbox, hops);
    }

    /** Fails a tenth of the routes, and removes all hops and a few flows. */
    void removePaths() {
        outbox.addPlans(Objects.requireNonNull(plan).createCommand().setCloses(true));
        plan = null;
        for (int label = DataPlane.MIN_LABEL; label < nextLabel; label += 9) {
            outbox.addFailedRoutes(label);
        }
        hops.forEach(hop -> outbox.addHops(hop.toBuilder().setRateKbps(1))
                .addHops(hop.toBuilder().setRateKbps(0)));
        hops.clear();
        for (int flowKey = 1; flowKey <= FLOW_COUNT; flowKey += 7) {
            outbox.addRemovedFlows(flowKey);
        }
    }

    /** Returns a current notice, from the neighbour at {@code port}, that a few recent routes have failed. */
    NeighbourMessage createFailureNotice(int port, long nowNs) {
        NeighbourMessage.Builder message = NeighbourMessage.newBuilder()
                .setReceivedToken(tokensByPort.getOrDefault(port, 0L))
                .setReceiverTimeNs(nowNs);
        random.ints(FLOW_COUNT / 6, Math.max(DataPlane.MIN_LABEL, nextLabel - FLOW_COUNT), nextLabel + 1)
                .forEach(message::addFailedRoutes);
        return message.build();
    }

    private void addReserve(int flowKey, int entry, int sideCount) {
        LegRequest.Builder request = LegRequest.newBuilder()
                .setBandwidthKbps(random.nextInt(6) == 0 ? Integer.MAX_VALUE : BANDWIDTH_KBPS)
                .setNodeDisjoint(random.nextBoolean())
                .setSrlgDisjoint(random.nextBoolean())
                .setNeedsAllRows(random.nextBoolean());
        for (int side = 0; side < sideCount; side++) {
            request.addSides(SideRequest.newBuilder()
                    .addTerminals(entry)
                    .addTerminals(choosePort())
                    .setTargetUs(random.nextInt(4) == 0 ? 0 : MAX_LATENCY_US)
                    .setLimitUs(MAX_LATENCY_US)
                    .addAvoidedSrlgs(random.nextInt(1 + inventory.getSharedSrlgsCount())));
        }
        HeldLeg previous = previousLegs.get(flowKey);
        if (previous != null) {
            request.addCredits(LegCredit.newBuilder().setLegId(previous.getId()).setBandwidthKbps(BANDWIDTH_KBPS));
            if (random.nextInt(4) == 0) {
                request.addFixedLegIds(previous.getId());
            }
        }
        Reserve reserve = Reserve.newBuilder()
                .setFlowKey(flowKey)
                .setRequestId(flowKey)
                .setRank(random.nextInt(Ranks.COUNT))
                .setRequest(request)
                .build();
        reserves.put(flowKey, reserve);
        unsentReserves.add(reserve);
    }

    @Override
    public void send(ChildMessage message) {
        var unused = message.toByteArray();
        (message.hasHello() ? message.getHello().getReport() : message.getReport())
                .getPortsList()
                .forEach(port -> tokensByPort.put(port.getPort(), port.getSentToken()));
        message.getReport().getIngressesList().forEach(status -> statuses.put(status.getFlowKey(), status));
        if (plan != null && message.getReport().getPlansList().stream().anyMatch(PlanReport::hasReady)) {
            outbox.addPlans(plan.createGo());
        }
        for (ReplyBatch replies : message.getReport().getRepliesList()) {
            ReplyReader.readReplies(replies, (answer, flowKey) -> {
                if (answer.getLegsCount() > 0) {
                    installLegs((int) flowKey, answer.getLegsList());
                }
            });
        }
    }

    private void installLegs(int flowKey, List<HeldLeg> legs) {
        previousLegs.put(flowKey, legs.get(0));
        SideRequest side = reserves.get(flowKey).getRequest().getSides(0);
        if (Terminal.isEndpoint(side.getTerminals(0)) && plan != null) {
            IngressStatus status = statuses.getOrDefault(flowKey, IngressStatus.getDefaultInstance());
            outbox.addPlans(plan.addIngressEntry(flowKey, status, legs.get(0).getId(), nextLabel++));
        } else if (Terminal.isEndpoint(side.getTerminals(0))) {
            Ingress.Builder ingress = createIngress(flowKey, "");
            for (HeldLeg leg : legs) {
                ingress.addPaths(IngressPath.newBuilder()
                        .setVersion(nextLabel)
                        .setFirstLegId(leg.getId())
                        .setRouteLabel(nextLabel));
                nextLabel++;
            }
            outbox.addIngresses(ingress)
                    .addProbes(Probe.newBuilder()
                            .setRouteLabel(nextLabel - 1)
                            .setExitPort(Terminal.getNumber(side.getTerminals(1))));
        } else {
            Hop hop = Hop.newBuilder()
                    .setRouteLabel(nextLabel++)
                    .setEntryPort(Terminal.getNumber(side.getTerminals(0)))
                    .setLegId(legs.get(0).getId())
                    .setRateKbps(BANDWIDTH_KBPS)
                    .setIsDormant(plan != null)
                    .build();
            hops.add(hop);
            outbox.addHops(hop);
            if (plan == null) {
                outbox.addReleasedHolds(flowKey);
            } else {
                outbox.addPlans(plan.addHopEntry(flowKey, hop));
            }
        }
    }

    private Ingress.Builder createIngress(int flowKey, String destination) {
        FlowSpec.Builder spec = FlowSpec.newBuilder()
                .setSource(getEndpoint(flowKey).getId())
                .setDestination(destination)
                .setPort(flowKey)
                .setBandwidthKbps(BANDWIDTH_KBPS)
                .setMaxLatencyUs(random.nextInt(8) == 0 ? 1 : MAX_LATENCY_US);
        if (flowKey % 2 == 0) {
            spec.addDiversity(Diversity.NODE).addDiversity(Diversity.SRLG);
        }
        return Ingress.newBuilder()
                .setFlowKey(flowKey)
                .setEpoch(sequence + 1)
                .setRevision(1)
                .setSpec(spec);
    }

    /** Consecutive endpoints share a switch, so the flows' endpoints are spread over the inventory. */
    private AccessPort getEndpoint(int flowKey) {
        return inventory.getEndpoints((int) (flowKey * 7919L % inventory.getEndpointsCount()));
    }

    private int choosePort() {
        return Terminal.ofPort(
                inventory.getPorts(random.nextInt(inventory.getPortsCount())).getNumber());
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public void close(String reason) {
        throw new IllegalStateException("the domain closed the warm-up session: " + reason);
    }
}
