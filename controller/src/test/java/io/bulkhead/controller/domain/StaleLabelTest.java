package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainFixture.DESTINATION;
import static io.bulkhead.controller.domain.DomainFixture.EAST;
import static io.bulkhead.controller.domain.DomainFixture.SOURCE;
import static io.bulkhead.controller.domain.DomainFixture.createIngress;
import static io.bulkhead.controller.domain.DomainFixture.createPath;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.Report;
import org.junit.jupiter.api.Test;

class StaleLabelTest {
    private static final int LABEL = 100;

    private final DomainFixture domain = new DomainFixture();

    @Test
    void routeThatReusesTheLabelOfAStalePathFails() {
        domain.apply(createIngress(1, 1, 100)
                .addPaths(createPath(1, domain.reserve(1, 100, SOURCE, EAST).get(0), LABEL)));
        domain.dataPlane.getListener().onSwitchUnavailable(0, "is disconnected");
        domain.apply(Commands.newBuilder().addRemovedFlows(1));
        assertThat(domain.collect(Report::getFailedRoutesList)).isEmpty();

        Ingress.Builder other = createIngress(2, 1, 100);
        other.getSpecBuilder().setSource("host-" + DESTINATION);
        domain.apply(other.addPaths(
                createPath(2, domain.reserve(2, 100, DESTINATION, EAST).get(0), LABEL)));
        domain.runFor(100_000_000);

        assertThat(domain.collect(Report::getFailedRoutesList)).contains(LABEL);
    }
}
