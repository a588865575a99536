package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.SwitchNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * After a restore, a new route takes the label of an orphan whose switches are unread. Labels are pseudorandom, so the test swaps
 * the two in all messages between the parent and its domains. A failed set-up throws no AssertionError.
 */
class LabelCollisionTest {
    private final ChainFixture chain = new ChainFixture("200 a b", "200 a c");
    private int orphanLabel;

    /** The parent's label of the new route, or 0 until it has sent one. */
    private int newLabel;

    @Test
    void orphanKeepsItsPathWhenARouteWithAnotherLabelFails() {
        assertThat(keepsOrphanForwarding(false, true)).isTrue();
    }

    @Test
    void orphanKeepsItsPathWhenANewRouteTakesItsLabel() {
        assertThat(keepsOrphanForwarding(true, false)).isTrue();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void orphanKeepsItsPathWhenARouteThatHasTakenItsLabelFails() {
        assertThat(keepsOrphanForwarding(true, true)).isTrue();
    }

    private boolean keepsOrphanForwarding(boolean hasCollision, boolean failsNewRoute) {
        chain.cluster.getGroups().forEach(Group::saveBackup);
        FlowSpec orphan = chain.putFlow(chain.createFlow("a", "c"), 1_000);
        orphanLabel = chain.getRouteLabel(orphan);
        List<SwitchNode> unreadSwitches = List.of(
                chain.getWire("a").from(),
                chain.getWire("c").from(),
                chain.getWire("c").to());
        unreadSwitches.forEach(node -> node.getHost().setIsolated(true));
        List.of("a", "c", Network.PARENT_GROUP)
                .forEach(id -> chain.cluster.getGroup(id).restoreBackup(SECOND_NS));
        chain.runForMs(12_000);
        if (hasCollision) {
            List.of("a", "b", "c").forEach(id -> swapLabelsOfDomain(chain.liar.getScript(id)));
        }
        FlowSpec later =
                chain.putFlow(chain.createFlow("a", "b").setSource(NetworkBuilder.getEndpointId("a", 1)), 3_000);
        checkState(chain.isForwarding(later));
        if (failsNewRoute) {
            chain.cutLink("a-b");
        }
        chain.runForMs(1_000);
        checkState(chain.isForwarding(orphan));

        unreadSwitches.forEach(node -> node.getHost().setIsolated(false));
        chain.runForMs(15_000);
        return chain.isForwarding(orphan);
    }

    private void swapLabelsOfDomain(Script script) {
        script.commandFilter = commands -> {
            if (newLabel == 0 && commands.getHopsCount() > 0) {
                newLabel = commands.getHops(0).getRouteLabel();
            }
            return (Commands) swapLabels(commands);
        };
        script.reportFilter = report -> (Report) swapLabels(report);
        script.helloFilter = hello -> (ChildMessage) swapLabels(hello);
    }

    /** Returns {@code value}, a message or one of its fields, with the two labels exchanged. */
    private Object swapLabels(Object value) {
        if (value instanceof Message message && newLabel != 0) {
            Message.Builder swapped = message.toBuilder();
            message.getAllFields().forEach((field, content) -> swapped.setField(field, swapLabels(content)));
            return swapped.build();
        } else if (value instanceof List<?> elements) {
            return elements.stream().map(this::swapLabels).toList();
        }
        return value.equals(newLabel) ? orphanLabel : value.equals(orphanLabel) ? newLabel : value;
    }
}
