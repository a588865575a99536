package io.bulkhead.gateway.parent;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.FlowFeed;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class JoinedFlowsTest {
    private static final FlowSpec BOTH = createRequest("a", "b");
    private static final FlowSpec FIRST = createRequest("a");

    private final FlowMirror mirror = new FlowMirror();
    private long sequence;

    @Test
    void streamIsOneFlowThatIsInstalledOnceAllReceiversAre() {
        applyRecord(createRecord(BOTH, 0, 1, FlowState.INSTALLED));
        assertStates(FlowState.PENDING, FlowState.INSTALLED, FlowState.PENDING);

        applyRecord(createRecord(BOTH, 1, 1, FlowState.REFUSED));
        assertStates(FlowState.REFUSED, FlowState.INSTALLED, FlowState.REFUSED);

        applyRecord(createRecord(BOTH, 1, 1, FlowState.INSTALLED));
        assertStates(FlowState.INSTALLED, FlowState.INSTALLED, FlowState.INSTALLED);
        assertThat(mirror.listFlows("", flow -> true, 10))
                .extracting(FlowRecord::getSpec)
                .containsExactly(BOTH);
        assertThat(mirror.getFlowCount(FlowState.INSTALLED)).isOne();
    }

    @Test
    void streamIsPendingUntilAnOmittedReceiverHasNoCopy() {
        applyRecord(createRecord(BOTH, 0, 1, FlowState.INSTALLED));
        applyRecord(createRecord(BOTH, 1, 1, FlowState.INSTALLED));
        FlowRecord.Builder omitted = createRecord(BOTH, 1, 2, FlowState.PENDING).setDeleteRequested(true);
        omitted.setSpec(Receivers.markOmitted(omitted.getSpec(), FIRST));

        applyRecord(omitted);
        applyRecord(createRecord(FIRST, 0, 2, FlowState.INSTALLED));
        assertStates(FlowState.PENDING, FlowState.INSTALLED);

        applyRecord(omitted.setState(FlowState.DELETED));
        assertStates(FlowState.INSTALLED, FlowState.INSTALLED);
        assertThat(mirror.findFlow("s").getSpec()).isEqualTo(FIRST);
    }

    @Test
    void streamIsDeletedOnceAllReceiversAre() {
        applyRecord(createRecord(BOTH, 0, 1, FlowState.INSTALLED));
        applyRecord(createRecord(BOTH, 1, 1, FlowState.INSTALLED));

        applyRecord(createRecord(BOTH, 0, 2, FlowState.DELETED).setDeleteRequested(true));
        assertStates(FlowState.PENDING, FlowState.DELETED, FlowState.PENDING);

        applyRecord(createRecord(BOTH, 1, 2, FlowState.DELETED).setDeleteRequested(true));
        assertStates(FlowState.DELETED, FlowState.DELETED, FlowState.DELETED);
    }

    @ParameterizedTest
    @EnumSource(names = {"OK", "UNKNOWN"})
    void refusedStreamIsNotDownWhileAnOmittedReceiverMayForward(FlowHealth.Level omittedLevel) {
        FlowRecord.Builder omitted = createOmittedRecord(omittedLevel);

        applyRecord(omitted);
        applyRecord(createRecord(FIRST, 0, 2, FlowState.REFUSED));
        assertStates(FlowState.PENDING, FlowState.REFUSED);
        assertThat(FlowHealths.computeHealth(mirror.findFlow("s"))).isEqualTo(FlowHealths.REMOVAL_UNCONFIRMED);

        applyRecord(omitted.setState(FlowState.DELETED));
        assertStates(FlowState.REFUSED, FlowState.REFUSED);
        assertThat(FlowHealths.computeHealth(mirror.findFlow("s")).getLevel()).isEqualTo(FlowHealth.Level.DOWN);
    }

    @ParameterizedTest
    @EnumSource(names = {"OK", "UNKNOWN"})
    void forwardingStreamShowsARemovalOnlyOnceItIsOverdue(FlowHealth.Level omittedLevel) {
        applyRecord(createOmittedRecord(omittedLevel));
        applyRecord(createRecord(FIRST, 0, 2, FlowState.INSTALLED).addPaths(PathRecord.getDefaultInstance()));

        assertThat(FlowHealths.computeHealth(mirror.findFlow("s")).getLevel()).isEqualTo(omittedLevel);
    }

    @Test
    void streamIsRefusedWhileItsEarlierFormServesAReceiverInAnUnavailableDomain() {
        FlowSpec single = FlowSpec.newBuilder().setId("s").setDestination("a").build();
        applyRecord(createRecord(single, 0, 2, FlowState.PENDING)
                .setSpec(Receivers.markOmitted(single, FIRST))
                .setDeleteRequested(true)
                .addPaths(PathRecord.getDefaultInstance()));
        FlowRecord.Builder later = createRecord(FIRST, 0, 2, FlowState.REFUSED);

        applyRecord(later.setRefusal(Refusal.newBuilder().setReason(RefusalReason.DOMAIN_UNAVAILABLE)));
        assertStates(FlowState.REFUSED, FlowState.REFUSED);
        assertThat(List.of(mirror.findFlow("s"), mirror.findFlow("s").getReceivers(0)))
                .map(FlowHealths::computeHealth)
                .containsOnly(FlowHealths.REMOVAL_UNCONFIRMED);

        applyRecord(later.setRefusal(Refusal.newBuilder().setReason(RefusalReason.NO_CAPACITY)));
        assertStates(FlowState.PENDING, FlowState.REFUSED);
    }

    private static FlowRecord.Builder createOmittedRecord(FlowHealth.Level level) {
        FlowRecord.Builder omitted = createRecord(BOTH, 1, 2, FlowState.PENDING).setDeleteRequested(true);
        return omitted.setSpec(Receivers.markOmitted(omitted.getSpec(), FIRST))
                .addPaths(PathRecord.getDefaultInstance())
                .setHealth(FlowHealth.newBuilder().setLevel(level));
    }

    private static FlowSpec createRequest(String... receivers) {
        return FlowSpec.newBuilder()
                .setId("s")
                .addAllDestinations(List.of(receivers))
                .build();
    }

    private static FlowRecord.Builder createRecord(FlowSpec request, int index, long revision, FlowState state) {
        return FlowRecord.newBuilder()
                .setSpec(Receivers.listFlows(request).get(index))
                .setRevision(revision)
                .setState(state);
    }

    private void applyRecord(FlowRecord.Builder record) {
        mirror.applyFeed(FlowFeed.newBuilder()
                .setSequence(++sequence)
                .addFlows(record.setSequence(sequence))
                .build());
    }

    private void assertStates(FlowState expectedState, FlowState... expectedReceiverStates) {
        assertThat(mirror.findFlow("s").getState()).isEqualTo(expectedState);
        assertThat(mirror.findFlow("s").getReceiversList())
                .extracting(FlowRecord::getState)
                .containsExactly(expectedReceiverStates);
    }
}
