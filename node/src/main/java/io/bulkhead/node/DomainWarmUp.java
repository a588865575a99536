package io.bulkhead.node;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.domain.DomainController;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.session.SwitchDriver;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Takes a scratch controller through failures and failovers, with a driver that has no connections. Otherwise the JVM
 * would load, link and compile that code during the first real failure. It shares no state with the real controller.
 */
final class DomainWarmUp {
    /** The logging configuration drops what a thread logs while it has this key. */
    static final String LOG_CONTEXT_KEY = "warmUp";

    private static final Logger LOGGER = LoggerFactory.getLogger(DomainWarmUp.class);
    private static final int TERM_COUNT = 2;

    /** In all, enough calls for the compiler to take the methods that run once in a cut. */
    private static final int CUTS_PER_TERM = 4;

    private static final int STEPS_PER_PHASE = 8;
    private static final long STEP_INTERVAL_NS = 500_000_000;

    /** After these the driver has given up on its switches, and confirms each flush at once. */
    private static final int TIMEOUT_TICK_COUNT = 4;

    private final DomainInventory inventory;
    private final WarmUpEnvironment environment;
    private final WarmUpParent parent;
    private final DomainController controller;
    private final DataPlane.Listener switches;

    private DomainWarmUp(DomainInventory inventory, WarmUpEnvironment environment, WarmUpParent parent) {
        this.inventory = inventory;
        this.environment = environment;
        this.parent = parent;
        SwitchDriver driver = new SwitchDriver(inventory, environment);
        controller = new DomainController(inventory, environment, environment, driver.openDataPlane());
        switches = controller.getSwitchListener();
        for (int tick = 0; tick < TIMEOUT_TICK_COUNT; tick++) {
            driver.tick();
        }
    }

    /** Returns the metrics of each term's scratch controller. A domain without links or ports is skipped. */
    static List<Map<String, Double>> run(DomainInventory inventory) {
        List<Map<String, Double>> metricsByTerm = new ArrayList<>();
        if (inventory.getLinksCount() == 0 || inventory.getPortsCount() == 0) {
            return metricsByTerm;
        }
        WarmUpEnvironment environment = new WarmUpEnvironment();
        WarmUpParent parent = new WarmUpParent(inventory, environment.getRandom());
        try (var unused = MDC.putCloseable(LOG_CONTEXT_KEY, "true")) {
            for (int term = 0; term < TERM_COUNT; term++) {
                DomainWarmUp warmUp = new DomainWarmUp(inventory, environment, parent);
                warmUp.runTerm();
                Map<String, Double> metrics = new HashMap<>();
                warmUp.controller.collectMetrics(metrics::put);
                metricsByTerm.add(metrics);
            }
        } catch (InvalidProtocolBufferException | RuntimeException e) {
            LOGGER.warn("The warm-up failed, so the first reroute may be slow", e);
        }
        return metricsByTerm;
    }

    private void runTerm() throws InvalidProtocolBufferException {
        for (SwitchEntry entry : inventory.getSwitchesList()) {
            switches.onActiveVersions(entry.getNumber(), LongSet.of());
            switches.onSwitchReady(entry.getNumber());
        }
        parent.openSession(controller.getParentHandler());
        for (int cut = 0; cut < CUTS_PER_TERM; cut++) {
            repairLinks();
            runSteps();
            parent.placeFlows();
            runSteps();
            BoundaryPort cutPort = inventory.getPorts(environment.getRandom().nextInt(inventory.getPortsCount()));
            parent.planFlows(cutPort.getNumber());
            runSteps();
            // Three links can disconnect a small domain, which would then neither switch over nor commit a plan.
            cutLinks(cutPort, cut);
            parent.activatePlan();
            runSteps();
            parent.removePaths();
            runSteps();
        }
    }

    private void repairLinks() {
        for (InteriorLink link : inventory.getLinksList()) {
            switches.onPortStatus(link.getSwitchA(), link.getPortA(), true);
            switches.onPortStatus(link.getSwitchB(), link.getPortB(), true);
        }
        inventory
                .getPortsList()
                .forEach(port -> switches.onPortStatus(port.getSwitchNumber(), port.getSwitchPort(), true));
    }

    private void cutLinks(BoundaryPort cutPort, int interiorLinkCount) {
        for (int count = 0; count < interiorLinkCount; count++) {
            InteriorLink link = inventory.getLinks(environment.getRandom().nextInt(inventory.getLinksCount()));
            switches.onPortStatus(link.getSwitchA(), link.getPortA(), false);
        }
        switches.onPortStatus(cutPort.getSwitchNumber(), cutPort.getSwitchPort(), false);
        for (BoundaryPort port : inventory.getPortsList()) {
            switches.onNeighbourMessage(
                    port.getNumber(),
                    parent.createFailureNotice(port.getNumber(), environment.getTimeNs())
                            .toByteArray());
        }
    }

    private void runSteps() throws InvalidProtocolBufferException {
        for (int step = 0; step < STEPS_PER_PHASE; step++) {
            controller.step();
            parent.sendCommands(controller.getParentHandler());
            environment.runEvents(STEP_INTERVAL_NS);
        }
    }
}
