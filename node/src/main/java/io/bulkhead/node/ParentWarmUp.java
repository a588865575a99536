package io.bulkhead.node;

import com.google.common.base.Stopwatch;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.parent.ParentController;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.RegionSplitter;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.Submit;
import io.bulkhead.routing.BoundaryTopology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Takes a scratch parent through loads and cuts of synthetic networks. A real load never runs the failure path, so the
 * JVM would compile it during the first storm. It shares no state with the real controller.
 */
final class ParentWarmUp {
    /** Enough repairs for the optimizing compiler's thresholds. */
    static final int NETWORK_COUNT = 8;

    private static final Logger LOGGER = LoggerFactory.getLogger(ParentWarmUp.class);
    /** No network begins after this time, since on a slow machine it would otherwise compete with the first storm. */
    private static final Duration MAX_DURATION = Duration.ofSeconds(25);

    private static final String REGION_ID = "region";
    private static final int FLOW_COUNT = 2_000;

    /** A region's negotiations take far longer, above all for refused flows. */
    private static final int REGION_FLOW_COUNT = 400;

    private static final int CUT_COUNT = 8;
    private static final int LINKS_PER_CUT = 4;
    private static final int STEPS_PER_PHASE = 60;
    private static final long STEP_INTERVAL_NS = 50_000_000;

    private final Random random;
    private final int linkCount;
    private final List<Group> groups = new ArrayList<>();
    private final ParentController controller;

    /** The handler of each child's parent. */
    private final Map<WarmUpChild, PeerHandler<ChildMessage, ParentMessage>> children = new LinkedHashMap<>();

    private record Group(ParentController controller, WarmUpEnvironment environment) {}

    private ParentWarmUp(int seed, boolean hasRegion) {
        random = new Random(seed);
        Inventories inventories = WarmUpNetwork.createInventories(random);
        linkCount = new BoundaryTopology(inventories.parent()).getLinkCount();
        List<DomainEntry> domains = inventories.parent().getDomainsList();
        Map<String, String> regionIds = new HashMap<>();
        domains.subList(0, hasRegion ? domains.size() * 2 / 3 : 0)
                .forEach(domain -> regionIds.put(domain.getId(), REGION_ID));
        for (ParentInventory inventory :
                RegionSplitter.split(inventories.parent(), regionIds).values()) {
            WarmUpEnvironment environment = new WarmUpEnvironment();
            groups.add(new Group(new ParentController(inventory, environment, environment), environment));
        }
        controller = groups.get(0).controller();
        if (hasRegion) {
            connectRegion(groups.get(1));
        }
        Map<Integer, WarmUpChild> destinationsByLabel = new HashMap<>();
        for (DomainEntry domain : domains) {
            WarmUpChild child = new WarmUpChild(inventories.domains().get(children.size()), destinationsByLabel);
            Group parent = groups.get(regionIds.containsKey(domain.getId()) ? 1 : 0);
            children.put(child, parent.controller().getChildHandler());
            parent.controller().getChildHandler().onConnected(child, domain.getId());
        }
    }

    private void connectRegion(Group region) {
        LocalConnection<ParentMessage> downward = new LocalConnection<>();
        LocalConnection<ChildMessage> upward = new LocalConnection<>();
        PeerHandler<ParentMessage, ChildMessage> handler = region.controller().getParentHandler();
        downward.receiver = message -> region.environment().execute(() -> handler.onMessage(upward, message));
        upward.receiver = message ->
                region.environment().execute(() -> controller.getChildHandler().onMessage(downward, message));
        handler.onConnected(upward, Network.PARENT_GROUP);
        controller.getChildHandler().onConnected(downward, REGION_ID);
    }

    /** Returns the metrics of the last scratch top group. If {@code hasRegion}, most of its domains are in a region. */
    static Map<String, Double> run(int networkCount, boolean hasRegion) {
        Map<String, Double> metrics = new HashMap<>();
        try (var unused = MDC.putCloseable(DomainWarmUp.LOG_CONTEXT_KEY, "true")) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            for (int seed = 0; seed < networkCount && stopwatch.elapsed().compareTo(MAX_DURATION) < 0; seed++) {
                ParentWarmUp warmUp = new ParentWarmUp(seed, hasRegion);
                warmUp.loadAndCut(hasRegion ? REGION_FLOW_COUNT : FLOW_COUNT);
                warmUp.controller.collectMetrics(metrics::put);
            }
        } catch (InvalidProtocolBufferException | RuntimeException e) {
            LOGGER.warn("The warm-up failed, so the first reroute may be slow", e);
        }
        return metrics;
    }

    private void loadAndCut(int flowCount) throws InvalidProtocolBufferException {
        runSteps();
        Submit.Builder submit = Submit.newBuilder();
        for (int index = 1; index <= flowCount; index++) {
            submit.addChangesBuilder()
                    .setPut(WarmUpNetwork.createFlow(random).toBuilder()
                            .setId("f" + index)
                            .setProtocol(IpProtocol.UDP)
                            .setPort(index));
        }
        controller
                .getGatewayHandler()
                .onMessage(
                        new LocalConnection<>(),
                        GatewayMessage.newBuilder().setSubmit(submit).build());
        runSteps();
        for (int cut = 0; cut < CUT_COUNT; cut++) {
            IntStream links = cut % 4 == 3
                    ? random.ints(LINKS_PER_CUT, 0, linkCount)
                    : children.keySet().stream().flatMapToInt(WarmUpChild::streamPlannedPorts);
            int[] cutLinks = links.toArray();
            children.keySet().forEach(child -> child.reportCut(cutLinks, random));
            runSteps();
        }
    }

    private void runSteps() throws InvalidProtocolBufferException {
        for (int step = 0; step < STEPS_PER_PHASE; step++) {
            for (Group group : groups) {
                group.controller().step();
                group.environment().runEvents(STEP_INTERVAL_NS);
            }
            for (Map.Entry<WarmUpChild, PeerHandler<ChildMessage, ParentMessage>> child : children.entrySet()) {
                child.getKey().answerMessages(child.getValue());
            }
        }
    }

    private static final class LocalConnection<M> implements Connection<M> {
        Consumer<M> receiver = message -> {};

        @Override
        public void send(M message) {
            receiver.accept(message);
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close(String reason) {}
    }
}
