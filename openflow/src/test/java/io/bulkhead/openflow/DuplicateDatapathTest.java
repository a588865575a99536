package io.bulkhead.openflow;

import static io.bulkhead.openflow.TestDomain.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.openflow.TestReplica.Connection;
import io.bulkhead.openflow.pipeline.SwitchLayout;
import io.bulkhead.softswitch.core.OpenFlowSwitch;
import io.bulkhead.softswitch.core.SwitchLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second connection with the datapath ID of a connected switch. */
class DuplicateDatapathTest {
    private static final SwitchLayout LAYOUT =
            SwitchLayout.fromInventory(TestDomain.INVENTORY).get(FIRST);

    private final TestDomain domain = new TestDomain();
    private final TestReplica replica = new TestReplica(domain);
    private final OpenFlowSwitch spare =
            new OpenFlowSwitch(LAYOUT.getEntry().getDatapathId(), SwitchLimits.NONE, (port, frame, nowNs) -> {});

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondDeviceDoesNotDisplaceWorkingSwitch(boolean hasLivePorts) {
        replica.startTerm(1);
        connectSpare(hasLivePorts);
        replica.advanceTime(60_000);

        assertSpareIsUnused();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondDeviceDoesNotDisplaceSwitchThatPausesAndReconnects(boolean hasLivePorts) {
        connectSpare(hasLivePorts);
        replica.startTerm(1);
        replica.connections.get(FIRST).pause();
        replica.advanceTime(10_000);
        replica.disconnect(FIRST);
        replica.advanceTime(10_000);
        replica.connect(FIRST);
        replica.advanceTime(60_000);

        assertSpareIsUnused();
    }

    @Test
    void workingSwitchDisplacesUncabledDeviceThatConnectedFirst() {
        replica.startTerm(1);
        replica.disconnect(FIRST);
        Connection first = connectSpare(false);
        replica.connect(FIRST);

        assertThat(first.isClosed).isTrue();
        assertThat(replica.portStates).doesNotContainValue(false);
    }

    @Test
    void secondDeviceTakesOverOnceItHasTheCables() {
        replica.startTerm(1);
        connectSpare(false);
        setPortsUp(domain.switches.get(FIRST), false);
        setPortsUp(spare, true);
        replica.advanceTime(3000);

        assertThat(spare.getTables().getEntryCount())
                .isEqualTo(domain.getEntryCounts().get(FIRST));
        assertThat(replica.portStates).doesNotContainValue(false);
        assertThat(replica.duplicateSwitches).isEmpty();
    }

    @Test
    void newConnectionReplacesHalfOpenOne() {
        replica.startTerm(1);
        Connection halfOpen = replica.connections.get(FIRST);
        halfOpen.pause();
        replica.connect(FIRST);
        replica.advanceTime(1500);

        assertThat(halfOpen.isClosed).isTrue();
        assertThat(replica.readySwitches).contains(FIRST);
        assertThat(replica.duplicateSwitches).isEmpty();
    }

    private void assertSpareIsUnused() {
        assertThat(replica.connections.get(FIRST).isClosed).isFalse();
        assertThat(replica.readySwitches).contains(FIRST);
        assertThat(replica.portStates).doesNotContainValue(false);
        assertThat(spare.getTables().getEntryCount()).isZero();
        assertThat(replica.duplicateSwitches).containsExactly(FIRST);
    }

    private Connection connectSpare(boolean hasLivePorts) {
        LAYOUT.getPorts().forEach(port -> spare.addPort(port, 1_000_000));
        setPortsUp(spare, hasLivePorts);
        Connection connection = replica.new Connection(spare);
        domain.runEvents();
        return connection;
    }

    private static void setPortsUp(OpenFlowSwitch device, boolean isUp) {
        LAYOUT.getPorts().forEach(port -> device.setPortUp(device.getPort(port), isUp));
    }
}
