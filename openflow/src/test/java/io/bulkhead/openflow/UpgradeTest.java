package io.bulkhead.openflow;

import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static io.bulkhead.openflow.TestDomain.BOUNDARY_SWITCH_PORT;
import static io.bulkhead.openflow.TestDomain.DESTINATION;
import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.FIRST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.LAST;
import static io.bulkhead.openflow.TestDomain.LAST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.MATCH;
import static io.bulkhead.openflow.TestDomain.getPortTo;
import static io.bulkhead.openflow.TestFrames.createLabelledFrame;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.TestFrames.Label;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each line of a resource is a switch number and a message that a release sent for {@link #startLeader}. */
class UpgradeTest {
    private static final int ROUTE = 500;
    private static final long RATE_KBPS = 100_000;

    @ParameterizedTest
    @ValueSource(strings = {"rules-0.2.0.txt", "rules-0.3.0.txt"})
    void replacesRulesOfPreviousVersionWithoutLoss(String resource) throws Exception {
        TestDomain domain = new TestDomain();
        for (String line : Resources.readLines(Resources.getResource(UpgradeTest.class, resource), US_ASCII)) {
            byte[] message = HexFormat.of().parseHex(line.substring(2));
            domain.switches.get(line.charAt(0) - '0').getTables().applyChange(message, 0);
        }
        domain.setInvariant(() -> {
            assertThat(domain.sendFlowPacket()).hasSize(1);
            assertThat(domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, createLabelledFrame(new Label(ROUTE, 0, 64))))
                    .hasSize(1);
            byte[] fromFencedSwitch = createLabelledFrame(new Label(601, 0, 64), new Label(ROUTE, 0, 64));
            assertThat(domain.sendFrame(1, getPortTo(2), fromFencedSwitch)).isEmpty();
        });

        assertThat(startLeader(domain)).isEqualTo(startLeader(new TestDomain()));
    }

    /** Returns the switches' entry counts. */
    private static List<Integer> startLeader(TestDomain domain) {
        TestReplica leader = new TestReplica(domain);
        DataPlane dataPlane = leader.driver.openDataPlane();
        dataPlane.putSegment(1, 600, NO_LABEL, getPortTo(LAST));
        dataPlane.putSegment(1, 601, 602, getPortTo(LAST));
        dataPlane.putSegment(LAST, 602, NO_LABEL, BOUNDARY_SWITCH_PORT);
        dataPlane.putIngress(
                MATCH,
                QueueClasses.EXPEDITED,
                RATE_KBPS,
                new IngressEntry(1, new LegStart(NO_LABEL, DESTINATION.getNumber(), 600, getPortTo(1))),
                new IngressEntry(2, new LegStart(NO_LABEL, DESTINATION.getNumber(), NO_LABEL, getPortTo(LAST))));
        dataPlane.putHop(
                FIRST_BOUNDARY,
                ROUTE,
                QueueClasses.STANDARD,
                QueueModel.getHopLimit(RATE_KBPS, QueueClasses.STANDARD),
                new LegStart(ROUTE, 0, 601, getPortTo(1)));
        dataPlane.putExitCounter(LAST_BOUNDARY, ROUTE);
        dataPlane.setPortBlocked(1, getPortTo(2), true);
        dataPlane.start(2, leader);
        domain.runEvents();
        assertThat(leader.readySwitches).hasSize(TestDomain.SWITCH_COUNT);
        return domain.getEntryCounts();
    }
}
