package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.protocol.Outcome.Code.ACCEPTED;
import static io.bulkhead.protocol.Outcome.Code.REVISION_MISMATCH;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationReply;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The parent's outcomes for batches of changes. */
class SubmitTest {
    private final Scheduler scheduler = new Scheduler(1, null);
    private final Cluster cluster = startCluster(scheduler);

    /** Few IDs, ports and groups, so that most changes depend on earlier ones. */
    @ParameterizedTest
    @ValueSource(ints = {4, 16})
    void dryRunPredictsBatch(int idCount) {
        Random random = new Random(idCount);
        for (int round = 0; round < 20; round++) {
            Submit.Builder batch = Submit.newBuilder()
                    .addAllChanges(Stream.generate(() -> createRandomChange(random, idCount))
                            .limit(40)
                            .toList());

            List<Outcome> predicted = submitBatch(batch.setDryRun(true));
            List<Outcome> actual = submitBatch(batch.setDryRun(false));

            assertThat(describeOutcomes(predicted)).isEqualTo(describeOutcomes(actual));
        }
    }

    @Test
    void checksPreconditionOfChangeThatWouldHaveNoEffect() {
        FlowChange.Builder put = FlowChange.newBuilder().setPut(createSpec("f1", 1));
        FlowChange.Builder delete = FlowChange.newBuilder().setDelete("f1");
        long revision = submitChange(put).getRevision();

        assertThat(submitChange(put.setExpectedRevision(0)).getCode()).isEqualTo(REVISION_MISMATCH);
        assertThat(submitChange(put.setExpectedRevision(revision + 1)).getCode())
                .isEqualTo(REVISION_MISMATCH);
        assertThat(submitChange(put.setExpectedRevision(revision)).getRevision())
                .isEqualTo(revision);

        cluster.getGroup("a").injectFault(Group.Fault.PAUSE, 8 * SECOND_NS, true);
        long deleteRevision = submitChange(delete.setExpectedRevision(revision)).getRevision();
        assertThat(submitChange(delete).getCode()).isEqualTo(REVISION_MISMATCH);
        assertThat(submitChange(delete.setExpectedRevision(deleteRevision)).getRevision())
                .isEqualTo(deleteRevision);
        assertThat(submitChange(delete.clearExpectedRevision()).getRevision()).isEqualTo(deleteRevision);

        scheduler.runFor(10 * SECOND_NS);
        assertThat(cluster.getOperator().findState("f1")).isEqualTo(FlowState.DELETED);
        assertThat(submitChange(delete).getRevision()).isEqualTo(deleteRevision);
        assertThat(submitChange(delete.setExpectedRevision(deleteRevision)).getCode())
                .isEqualTo(REVISION_MISMATCH);
    }

    @Test
    void appliesChangeForAnyRevisionOnlyToExistingFlow() {
        FlowChange.Builder put =
                FlowChange.newBuilder().setPut(createSpec("f1", 1)).setMustExist(true);
        FlowChange.Builder delete = FlowChange.newBuilder().setDelete("f1").setMustExist(true);
        assertThat(submitChange(put).getCode()).isEqualTo(REVISION_MISMATCH);
        submitChange(FlowChange.newBuilder().setPut(createSpec("f1", 2)));

        assertThat(Stream.of(put, delete, delete, put)
                        .map(change -> submitChange(change).getCode()))
                .containsExactly(ACCEPTED, ACCEPTED, REVISION_MISMATCH, REVISION_MISMATCH);
    }

    @Test
    void acceptsRetryOfConditionalPutOnlyUnderItsKey() {
        GatewayMessage.Builder request = GatewayMessage.newBuilder();
        request.getSubmitBuilder()
                .addChangesBuilder()
                .setPut(createSpec("f1", 1))
                .setExpectedRevision(0);
        request.getCallerBuilder().setName("alice").setIdempotencyKey(1);
        List<Outcome> outcomes = sendRequest(request);

        assertThat(sendRequest(request))
                .isEqualTo(outcomes)
                .extracting(Outcome::getCode)
                .containsExactly(ACCEPTED);
        request.getCallerBuilder().setIdempotencyKey(2);
        assertThat(sendRequest(request)).extracting(Outcome::getCode).containsExactly(REVISION_MISMATCH);
    }

    /** The source domain is paused, so the 60,000 flows stay in the backlog. */
    @Test
    void backlogOfOneTokenRefusesNoBatchOfAnother() {
        cluster.getGroup("a").injectFault(Group.Fault.PAUSE, 60 * SECOND_NS, true);
        List<List<Outcome>> replies = new ArrayList<>();
        for (int firstPort = 1; firstPort < 60_000; firstPort += 5_000) {
            sendPuts("importer", firstPort, 5_000, 10, replies);
        }
        sendPuts("importer", 1, 2, 20, replies);
        sendPuts("console", 1, 2, 30, replies);
        while (replies.size() < 14) {
            scheduler.runFor(SECOND_NS / 1_000);
        }

        assertThat(replies.get(12)).extracting(Outcome::getCode).containsOnly(Outcome.Code.OVERLOADED);
        assertThat(replies.get(13)).extracting(Outcome::getCode).containsOnly(ACCEPTED);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void tokenThatFillsTheFlowLimitLeavesRoomForAnother() {
        checkState(submitNewFlows("console", 1, 1).equals(List.of(ACCEPTED)));
        checkState(submitNewFlows("importer", 2, 40).contains(Outcome.Code.FLOW_LIMIT));

        assertThat(submitNewFlows("console", 100, 1)).containsExactly(ACCEPTED);
    }

    /** The limit is 30 flows. */
    private List<Outcome.Code> submitNewFlows(String owner, int firstPort, int count) {
        GatewayMessage.Builder request = createPuts(owner, firstPort, count, 10);
        request.getSubmitBuilder().setMaxFlowCount(30);
        return sendRequest(request).stream().map(Outcome::getCode).toList();
    }

    private void sendPuts(String owner, int firstPort, int count, int bandwidthKbps, List<List<Outcome>> replies) {
        cluster.getOperator()
                .sendRequest(
                        createPuts(owner, firstPort, count, bandwidthKbps),
                        reply -> replies.add(reply.getSubmitReply().getOutcomesList()));
    }

    private static GatewayMessage.Builder createPuts(String owner, int firstPort, int count, int bandwidthKbps) {
        GatewayMessage.Builder request = GatewayMessage.newBuilder();
        request.getCallerBuilder().setName(owner).setIdempotencyKey(100L * firstPort + bandwidthKbps);
        for (int port = firstPort; port < firstPort + count; port++) {
            request.getSubmitBuilder()
                    .addChangesBuilder()
                    .setPut(createSpec("f" + port, port).setPort(port).setBandwidthKbps(bandwidthKbps));
        }
        return request;
    }

    @Test
    void storesProgressOfReoptimizationInItsReply() {
        submitChange(FlowChange.newBuilder().setPut(createSpec("f1", 1)));
        GatewayMessage.Builder request = GatewayMessage.newBuilder();
        request.getCommandBuilder().getReoptimizeBuilder().addFlowIds("f1");
        request.getCallerBuilder().setName("alice").setIdempotencyKey(1);

        OperationReply first = fetchReply(request).getOperationReply();

        assertThat(first.getReoptimization().getRemainingCount()).isOne();
        assertThat(fetchReply(request).getOperationReply()).isEqualTo(first);
    }

    private static List<String> describeOutcomes(List<Outcome> outcomes) {
        return outcomes.stream()
                .map(outcome -> outcome.getCode() + " " + outcome.getField())
                .toList();
    }

    private static FlowChange createRandomChange(Random random, int idCount) {
        String id = "f" + random.nextInt(idCount);
        FlowChange.Builder change = FlowChange.newBuilder();
        if (random.nextInt(8) == 0) {
            change.setExpectedRevision(0);
        }
        if (random.nextInt(6) == 0) {
            return change.setDelete(id).build();
        }
        FlowSpec.Builder spec = createSpec(id, 1 + random.nextInt(idCount))
                .setBidirectional(random.nextInt(3) == 0)
                .setDiversityGroup(random.nextInt(6) == 0 ? "" : "relays");
        if (random.nextBoolean()) {
            String source = spec.getSource();
            spec.setSource(spec.getDestination()).setDestination(source);
        }
        return change.setPut(spec).build();
    }

    private static FlowSpec.Builder createSpec(String id, int port) {
        return TestNetworks.createFlow(port, 10).toBuilder()
                .setId(id)
                .setSource(getEndpointId("a", 0))
                .setDestination(getEndpointId("e", 0));
    }

    private Outcome submitChange(FlowChange.Builder change) {
        return submitBatch(Submit.newBuilder().addChanges(change)).get(0);
    }

    private List<Outcome> submitBatch(Submit.Builder batch) {
        return sendRequest(GatewayMessage.newBuilder().setSubmit(batch));
    }

    private List<Outcome> sendRequest(GatewayMessage.Builder request) {
        return fetchReply(request).getSubmitReply().getOutcomesList();
    }

    private LeaderMessage fetchReply(GatewayMessage.Builder request) {
        List<LeaderMessage> replies = new ArrayList<>();
        cluster.getOperator().sendRequest(request, replies::add);
        scheduler.runFor(SECOND_NS);
        return replies.get(0);
    }

    /** Without the checker, which accepts only the flows of {@code Operator.putFlow}. */
    private static Cluster startCluster(Scheduler scheduler) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> source = builder.addDomain("a", 1);
        List<Switch> destination = builder.addDomain("e", 1);
        builder.addLink(source.get(0), destination.get(0), 500, WIDE_KBPS, List.of());
        Fabric fabric = new Fabric(scheduler, builder.build());
        Cluster cluster = new Cluster(scheduler, fabric, Map.of(), DomainWrapper.NONE, ParentMode.MODEL);
        scheduler.runFor(10 * SECOND_NS);
        return cluster;
    }
}
