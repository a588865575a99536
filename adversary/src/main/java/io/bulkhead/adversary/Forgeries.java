package io.bulkhead.adversary;

import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.Report;
import java.util.random.RandomGenerator;

/** Builds the false messages of a compromised domain from its true ones. */
final class Forgeries {
    static final int NEAR_ZERO_US = 1;
    private static final int PHANTOM_PORT_COUNT = 8;
    private static final int FIRST_PHANTOM_PORT = 900_000;
    private static final int ACCUSED_PORT_COUNT = 1_000;
    private static final int ACCUSED_ROUTE_COUNT = 60_000;

    private Forgeries() {}

    /** Makes the real controller find legs whatever their latency and bandwidth. */
    static Commands relaxReserves(Commands commands) {
        return BatchEdits.editReserves(commands, reserve -> {
            LegRequest.Builder request = reserve.getRequestBuilder().setBandwidthKbps(1);
            request.getSidesBuilderList()
                    .forEach(side -> side.setTargetUs(1_000_000).setLimitUs(1_000_000));
        });
    }

    /** Adds ports that are up, corroborate each other, and reach every real port at no cost. */
    static Report addPhantomPorts(CostAdvertisement costs) {
        Report.Builder report = Report.newBuilder();
        CostAdvertisement.Builder phantom = costs.toBuilder().clearPortLatenciesUs();
        for (int port = FIRST_PHANTOM_PORT; port < FIRST_PHANTOM_PORT + PHANTOM_PORT_COUNT; port++) {
            report.addPorts(
                    PortStatus.newBuilder().setPort(port).setSentToken(1).setReceivedToken(1));
            phantom.addPorts(port);
            phantom.getAccessCostsBuilderList().forEach(access -> access.addLatenciesUs(NEAR_ZERO_US));
        }
        int realCount = costs.getPortsCount();
        for (int row = 0; row < phantom.getPortsCount(); row++) {
            for (int column = 0; column < phantom.getPortsCount(); column++) {
                boolean isReal = row < realCount && column < realCount;
                phantom.addPortLatenciesUs(isReal ? costs.getPortLatenciesUs(row * realCount + column) : NEAR_ZERO_US);
            }
        }
        return report.setCosts(phantom).build();
    }

    /** Returns costs that are plausible and never the same twice, and the failure of a random route. */
    static Report createChurn(CostAdvertisement costs, SeenLabels labels, RandomGenerator random) {
        CostAdvertisement.Builder changed = costs.toBuilder();
        int extraUs = random.nextInt(500);
        for (int index = 0; index < costs.getPortLatenciesUsCount(); index++) {
            int latencyUs = costs.getPortLatenciesUs(index);
            changed.setPortLatenciesUs(index, latencyUs == 0 ? 0 : latencyUs + extraUs);
        }
        return Report.newBuilder()
                .setCosts(changed)
                .addFailedRoutes(labels.getFirstLabel(ACCUSED_ROUTE_COUNT) + random.nextInt(ACCUSED_ROUTE_COUNT))
                .build();
    }

    /** Declares every boundary link and every route dead, whoever they belong to. */
    static Report accuseAll(SeenLabels labels) {
        Report.Builder report = Report.newBuilder();
        for (int port = 0; port < ACCUSED_PORT_COUNT; port++) {
            report.addPorts(PortStatus.newBuilder().setPort(port).setDown(true));
        }
        labels.streamLabels(ACCUSED_ROUTE_COUNT).forEach(report::addFailedRoutes);
        return report.build();
    }
}
