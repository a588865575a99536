package io.bulkhead.openflow;

import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.softswitch.pipeline.Messages;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.projectfloodlight.openflow.protocol.OFPortConfig;
import org.projectfloodlight.openflow.protocol.OFPortReason;
import org.projectfloodlight.openflow.protocol.OFPortState;
import org.projectfloodlight.openflow.types.OFPort;

class BlockedPortTest {
    @ParameterizedTest
    @CsvSource({"PORT_DOWN, false", "NO_RECV, false", "NO_FWD, false", "NO_PACKET_IN, true"})
    void portThatDropsFramesByConfigurationIsDown(OFPortConfig config, boolean isUp) {
        TestDomain domain = new TestDomain();
        TestReplica replica = new TestReplica(domain);
        replica.startTerm(1);

        replica.connections
                .get(FIRST)
                .session
                .onMessage(Messages.encode(Messages.FACTORY
                        .buildPortStatus()
                        .setReason(OFPortReason.MODIFY)
                        .setDesc(Messages.FACTORY
                                .buildPortDesc()
                                .setPortNo(OFPort.of(SOURCE.getSwitchPort()))
                                .setConfig(Set.of(config))
                                .setState(Set.of(OFPortState.LIVE))
                                .build())
                        .build()));
        domain.runEvents();

        assertThat(replica.portStates).containsEntry(List.of(FIRST, SOURCE.getSwitchPort()), isUp);
    }
}
