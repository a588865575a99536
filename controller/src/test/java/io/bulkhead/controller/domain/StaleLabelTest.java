package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainFixture.DESTINATION;
import static io.bulkhead.controller.domain.DomainFixture.EAST;
import static io.bulkhead.controller.domain.DomainFixture.SOURCE;
import static io.bulkhead.controller.domain.DomainFixture.createIngress;
import static io.bulkhead.controller.domain.DomainFixture.createPath;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.protocol.ChildBoundary;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Welcome;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    /** Release 0.3.0 stored no label for the paths of a pending removal. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void pendingRemovalWithoutALabelLeavesItsExitPortUsable() throws InvalidProtocolBufferException {
        domain.apply(createIngress(1, 1, 100)
                .addPaths(createPath(1, domain.reserve(1, 100, SOURCE, EAST).get(0), LABEL)));
        domain.dataPlane.getListener().onSwitchUnavailable(0, "is disconnected");
        domain.apply(Commands.newBuilder().addRemovedFlows(1));
        var removals = domain.environment.getTable(DomainTable.DOMAIN_TABLE_REMOVALS_VALUE);
        StoredRemoval.Builder removal = StoredRemoval.parseFrom(removals.get(1)).toBuilder();
        removal.getRetiringPathsBuilder(0).clearRouteLabel();
        removals.put(1, removal.build().toByteString());

        domain.failOver();
        domain.parent = new DomainFixture.ParentConnection();
        domain.connectSwitches(1, 2, 3, 4);
        Welcome.Builder welcome = Welcome.newBuilder().setParentTerm(2);
        welcome.getBoundaryBuilder()
                .addPorts(ChildBoundary.Port.newBuilder().setNumber(EAST).setCapacityKbps(DomainFixture.CAPACITY_KBPS));
        domain.controller
                .getParentHandler()
                .onMessage(
                        domain.parent,
                        ParentMessage.newBuilder().setWelcome(welcome).build());
        domain.runFor(10_000_000_000L);

        assertThat(domain.getPortStatus(EAST).getSentToken()).isNotZero();
    }
}
