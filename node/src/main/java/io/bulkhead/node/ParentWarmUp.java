package io.bulkhead.node;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.allocation.WarmUpNetwork;
import io.bulkhead.controller.parent.ParentController;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.Submit;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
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
    static final int NETWORK_COUNT = 6;

    private static final Logger LOGGER = LoggerFactory.getLogger(ParentWarmUp.class);
    private static final int FLOW_COUNT = 2_000;
    private static final int CUT_COUNT = 8;
    private static final int LINKS_PER_CUT = 4;
    private static final int STEPS_PER_PHASE = 60;
    private static final long STEP_INTERVAL_NS = 50_000_000;

    private final WarmUpEnvironment environment = new WarmUpEnvironment();
    private final Random random;
    private final int linkCount;
    private final ParentController controller;
    private final List<WarmUpChild> children = new ArrayList<>();

    private ParentWarmUp(int seed) {
        random = new Random(seed);
        Inventories inventories = WarmUpNetwork.createInventories(random);
        linkCount = new BoundaryTopology(inventories.parent()).getLinkCount();
        controller = new ParentController(inventories.parent(), environment, environment);
        Map<Integer, WarmUpChild> destinationsByLabel = new HashMap<>();
        for (DomainInventory domain : inventories.domains()) {
            children.add(new WarmUpChild(domain, destinationsByLabel));
            String id = inventories.parent().getDomains(children.size() - 1).getId();
            controller.getChildHandler().onConnected(children.get(children.size() - 1), id);
        }
    }

    /** Returns the metrics of the last scratch controller. */
    static Map<String, Double> run(int networkCount) {
        Map<String, Double> metrics = new HashMap<>();
        try (var unused = MDC.putCloseable(DomainWarmUp.LOG_CONTEXT_KEY, "true")) {
            for (int seed = 0; seed < networkCount; seed++) {
                ParentWarmUp warmUp = new ParentWarmUp(seed);
                warmUp.loadAndCut();
                warmUp.controller.collectMetrics(metrics::put);
            }
        } catch (InvalidProtocolBufferException | RuntimeException e) {
            LOGGER.warn("The warm-up failed, so the first reroute may be slow", e);
        }
        return metrics;
    }

    private void loadAndCut() throws InvalidProtocolBufferException {
        runSteps();
        Submit.Builder submit = Submit.newBuilder();
        for (int index = 1; index <= FLOW_COUNT; index++) {
            submit.addChangesBuilder()
                    .setPut(WarmUpNetwork.createFlow(random).toBuilder()
                            .setId("f" + index)
                            .setProtocol(IpProtocol.UDP)
                            .setPort(index));
        }
        controller
                .getGatewayHandler()
                .onMessage(
                        new DiscardingConnection(),
                        GatewayMessage.newBuilder().setSubmit(submit).build());
        runSteps();
        for (int cut = 0; cut < CUT_COUNT; cut++) {
            IntStream links = cut % 4 == 3
                    ? random.ints(LINKS_PER_CUT, 0, linkCount)
                    : children.stream().flatMapToInt(WarmUpChild::streamPlannedPorts);
            int[] cutLinks = links.toArray();
            children.forEach(child -> child.reportCut(cutLinks, random));
            runSteps();
        }
    }

    private void runSteps() throws InvalidProtocolBufferException {
        for (int step = 0; step < STEPS_PER_PHASE; step++) {
            controller.step();
            environment.runEvents(STEP_INTERVAL_NS);
            for (WarmUpChild child : children) {
                child.answerMessages(controller.getChildHandler());
            }
        }
    }

    private static final class DiscardingConnection implements Connection<LeaderMessage> {
        @Override
        public void send(LeaderMessage message) {}

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close(String reason) {}
    }
}
