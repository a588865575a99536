package io.bulkhead.simulator;

import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Caller;
import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.EncryptedDrain;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A domain takes its drains only from its parent, in the order of the top group's log. */
class InteriorDrainOrderTest {
    private static final Target TARGET = new Target(Element.Kind.SWITCH, "interior-b1", "b");

    private final Scheduler scheduler = new Scheduler(1, null);
    private final Simulation simulation =
            Simulation.start(scheduler, TestNetworks.createBranches(WIDE_KBPS, WIDE_KBPS), DomainWrapper.NONE);
    private final OperationsClient client = new OperationsClient(simulation);

    @Test
    void lateAttemptDoesNotReverseALaterChange() {
        attemptChange(1, false);
        attemptChange(2, true);
        attemptChange(1, false);

        assertThat(listDrains()).containsExactly(TARGET.toElement());
    }

    @Test
    void domainWithEmptyDisksIsStaleUntilItHasItsDrainsAgain() {
        client.setDrain(TARGET, true);
        InteriorRequest request = InteriorRequest.newBuilder()
                .setListDrains(true)
                .setMinDrainRevision(
                        client.sendQuery(OperationQuery.newBuilder().setGetDrainRevisions(true))
                                .getDrainRevisions()
                                .getRevisionsOrThrow("b"))
                .build();
        simulation.cluster().getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 5 * SECOND_NS, true);
        simulation.cluster().getGroup("b").loseDisks(false, SECOND_NS);
        scheduler.runFor(3 * SECOND_NS);
        assertThat(client.sendInteriorRequest("b", request).getCode()).isEqualTo(InteriorReply.Code.STALE);

        scheduler.runFor(5 * SECOND_NS);
        assertThat(client.sendInteriorRequest("b", request).getDrainsList()).hasSize(1);
    }

    @Test
    void parentCannotReadOrForgeADrain() {
        EncryptedDrain drain = client.encryptDrain("b", OperationsClient.createChange(TARGET, true));
        assertThat(drain.toByteString().toString(ISO_8859_1)).doesNotContain(TARGET.id());

        sendDrain(
                1,
                drain.toBuilder()
                        .setCiphertext(drain.getCiphertext().substring(1))
                        .build());
        sendDrain(2, drain.toBuilder().setElementHash(1).build());
        assertThat(listDrains()).isEmpty();
    }

    private void attemptChange(long idempotencyKey, boolean isDrained) {
        sendDrain(idempotencyKey, client.encryptDrain("b", OperationsClient.createChange(TARGET, isDrained)));
    }

    private void sendDrain(long idempotencyKey, EncryptedDrain drain) {
        client.askParent(GatewayMessage.newBuilder()
                .setCommand(OperationCommand.newBuilder().setSetInteriorDrain(drain))
                .setCaller(Caller.newBuilder().setName("operator").setIdempotencyKey(idempotencyKey)));
        scheduler.runFor(SECOND_NS);
    }

    private List<Element> listDrains() {
        return client.askDomain("b", InteriorRequest.newBuilder().setListDrains(true)).getDrainsList().stream()
                .map(Drain::getElement)
                .toList();
    }
}
